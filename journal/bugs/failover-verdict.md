# The verdict on P3 spoke of what it had not tested

Found by independent tests of the results and of failover; two were in the project's own records.

| Script | What it showed | Cause | Fix |
| --- | --- | --- | --- |
| `results/recovery-counts-dependent-wait` | A recovery of 214 us, and `broken`, for blocks within 0.6% of their ideal | Every write counted as posted at its planned start | `PostedWrites` follows the notices of real posts. The backlog and the goodput limit use it |
| `failover/link-down-uneven-all-to-all` (its recovery times; the pace is the transport's) | Recoveries of 500 us | A sender's rate was divided by its expected bytes, not the drawn ones | `OutgoingSizes` sums the drawn sizes, once for all leaves |
| `results/known-C6-p3-held-without-test` | `held` for a failure that another fault followed within 220 us | A recovery time that could not exceed 200 us counted as a pass | A failure is tested only by a window that starts 200 us after it, and only if it covers a write's path |
| `results/known-C5-p3-blames-later-failure` | `broken` for a link failure, by an earlier lossy NIC | The control lacks both faults | Beside another fault, a dip is `inconclusive` |

The same mistakes were in three more places:

- A failed write gave `broken` if the scenario had one fault, and `not_tested` if it had two, whether or not they met the write. Now the faults on its paths while it was open decide.
- The pace test owed bytes one nominal round trip after their post. On 1 Gbit/s links the first packet cannot have arrived by then, and a write that was posted after a failure scored 0.77. Owing them later [hid real dips, and was undone](pace-owed-late.md).
- The outside judge took every write as posted at time 0, and said `held` of untested failures.

## What failed: a second control

I first built what the earlier journal proposed: a second control that keeps the other faults and lacks only the failures. It does not settle the blame. In 150 random runs
with a lossy, slow or delayed component and a failure that holds by itself, 18 were still `broken`. In 12 of them that control passed the pace test: the dip needs both faults,
which the promise does not cover. It also tripled the wall time, so I removed it.

Three tests had planted their stall with a `delay` fault on the surviving plane, and expected `broken`: that is this bug. They now use oblivious spraying into a silently dead plane, and the planted
delay must give `inconclusive`.

## Agreement with the outside judge

A change of the transport moved one score of `checker.failover_judge` 0.058 from the judge's, past the limit of 0.05. Both were wrong where a fault ends.
The judge limited a drain time to when the resource really finished, although the capacity may have risen by then. `spray` kept the capacity of a window's start for the window after it.
With both corrected, all scores of that check agree within 0.005.

Tests: `RecoveryTest.CountsADependentWriteOnlyFromItsPost`, `GoodputLimitTest`, seven in `cli/verdict_test.py`, and `check_untested_times` in `checker.failover_judge`.
