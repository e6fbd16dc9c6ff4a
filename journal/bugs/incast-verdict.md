# The verdict on P4 judged what was no part of the incast

Found by an independent test of the results; the last was in the project's own records.

| Script | What it showed | Cause | Fix |
| --- | --- | --- | --- |
| `results/p4-counts-unrelated-stall` | `broken` by traffic 50 ms after the incast | A connection's longest stall in the step counted for every incast block on it | Each gap is clipped to the time in which that block has unplaced bytes on the connection. All gaps above 1 ms are kept, since the longest may lie outside |
| `results/p4-judges-sender-without-path` | `broken` at 16x by one paused sender | Only the stall test left out a connection without a path | One rule for both tests. It asks whether the faults together leave a path, so it also covers the loss of all planes, and of the ACKs' direction |
| `results/p4-ignores-hardware-latency` | `broken` at 6x for one packet on an idle fabric | The fair-share time had only the nominal round trip | It has the hardware's mean delays, and store-and-forward, which breaks the same write on 1 Gbit/s links |
| `results/known-C7-p4-not-tested-under-unrelated-fault` | `not_tested` for failed writes, by a fault after the run's end | Any fault in the scenario excused any failure | Only faults that cover all paths of the failed write, while it is open |

The earlier rule for a connection without a path looked at its longest stall. That is not enough for the p99: a sender that is paused after its last placement has no stall, but a late completion.
Leaving such connections out of both tests was wrong too: [they now get an allowance](incast-drops-slow-flows.md).

A survey on new seeds then gave `broken` at 50x for empty writes whose only link had a `delay` fault of 200 us. Both limits now include what faults add to the connection's own ideal time.
One test had planted its stall with such a delay; it now uses a single path through a silently dead spine.

The fair-share time rises by 1.35 us on the default fabric, and by 8.75 us with typical hardware. A failed write that placed bytes now competes in it.

Tests: six new ones in `metrics/incast_test.cpp`, and four in `cli/verdict_test.py`.
