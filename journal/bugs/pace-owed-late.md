# P3 held at six times the control's time

Script: `metrics-p3-held-at-sixfold-slowdown`. Found by an independent test of [the fix of P3](failover-verdict.md), which caused it.

- **Symptom.** An all-reduce that sprays into a dead plane on typical hardware scored 1.2 to 1.7, where 0.2.0 gave 0.5 to 0.7.
- **Cause.** Bytes were owed only after the hardware's largest delays, 12.5 us instead of 8, but counted as placed at once. In short rounds most bytes were never owed.
- **Fix.** That change is undone, in `spray` and in `pace_judge.py`. The six seeds score 0.56 to 0.71, and are `broken`.
- **Test.** `test_slow_all_reduce_on_typical_hardware_is_broken` in `cli/verdict_test.py`.

## Slow links

Undoing it brought back a bug of 0.2.0. On 1 Gbit/s links, a healthy write that is posted after a failure scored 0.77, and P3 was `inconclusive`: its first packet takes longer than the unloaded round trip.
Bytes are now owed from the least time in which their write's first packet can be stored and forwarded, if that is longer. Unlike the hardware's largest delays this is a lower bound, so no full packet is placed before it.
Test: `test_bytes_are_owed_only_once_they_can_have_arrived`.
