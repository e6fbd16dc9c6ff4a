# A short write long after a failure took its receiver below 85% (mostly fixed)

Found by an independent test of the scheduler's fixes, in whose survey P3 was `broken` in 109 of 1,070 runs. 0.2.0 has it too.

- **A reserved share stayed unused.** Beside a silently dead plane, writes of 16 KiB left receivers of a long permutation at 80%. A sender releases its share only once it has a grant, so the
  long write left 5/16 of the ports to a write that only waited for a lost packet, and a query renewed that. The receiver now counts and grants such a sender as before, but reserves nothing for it until a trim.
- **A post lowered a weight.** Beside a dead NIC link, writes of 4 KiB lowered an all-to-all's pace to 51%, since `Scheduler::add_write` reset a half-sent connection's posted size to its backlog. See `compute_kept_size`.

16 NICs with 2 to 8 planes of 25 to 100 Gbit/s, one silent failure, and a later permutation of 64 B to 256 KiB:

| Change | `broken` |
| --- | ---: |
| None | 108 of 300 |
| No reservation | 55 of 300 |
| And the kept size | 32 of 300 |
| And a size that keeps the connection level with its all-to-all | 11 instead of 16 of 150 |
| The final code, on new seeds | 13 instead of 82 of 300, none of them new |

On those seeds a step is 0.3% shorter in the mean, and at worst 1% longer.

**What failed.** The unused shares had been the headroom of an incast beside a long write: without the restoration on a trim, 17 instead of 7 of 40 such incasts were `broken`.
Applying the rule to the remainder of any write, not only to short writes, gave 3 instead of 1 misses in 20 uneven all-to-alls beside a dead link.

Tests: `SlowShortWriteTest` in `scenarios/runs/failover_test.py`. The remaining misses were not traced; `SlowKnownIssueShortWriteTest` has one.
