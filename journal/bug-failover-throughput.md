# Throughput stays below 85% for over 200 us after one failure (open)

- **Found by** the project's own surveys and an independent test of failover: `failover/leaf-down-all-to-all`, `failover/link-down-uneven-all-to-all`, `failover/plane-down-main-job-512`.
- **State.** The last script passes since the work on 0.3.0, but smaller copies of that job and the full one still miss. The judge's part of the second, which expected 1.5 times a sender's capacity, is fixed; its pace still misses.

| Case, with `--control` | Result |
| --- | --- |
| Dead leaf under an all-to-all, seeds 11 and 12 | Pace 81 and 82% in the last 60 us; the control has 100% |
| Dead NIC link, uneven sizes, seeds 11 and 12 | Pace 81%; the control has 87 and 91% |
| 2:1 with two planes, dead NIC link, seeds 1 and 2 | Recovery in 4.2 ms, near the step's end |
| The main job's traffic on 1,024 NICs, dead plane | Pace 76%; the control has 93% |

- **Not yet tried on this transport.** The independent test found that a leaf's adjacent ranks serve a receiver in adjacent slots, and that hosts post their ring before or after the all-to-all. It had trial patches for both against 0.2.0.
- **Tests.** `cli/failover_miss_test.py`, expected to fail.
