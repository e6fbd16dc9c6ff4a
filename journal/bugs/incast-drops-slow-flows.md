# P4 held because the slow flows were left out

Script: `metrics-p4-held-from-early-finishers`. Found by an independent test of [the fix of P4](incast-verdict.md), which caused it.

- **Symptom.** An incast with a stall of 5 ms (28x) was `held` at 0.09x once its receiver was also down for 1 ns.
- **Cause.** A connection left both tests if any outage overlapped one of its writes, so the slowest were the likeliest to go. A flap counted as down throughout.
- **Fix.** Every connection without a failed write is judged. `PathOutages` lists the times in which it really had no path, and each write and each stall gets an allowance for those that it met.
  The allowance is the write's own: in a common p99, eight paused senders would excuse all others. An outage that starts after the write has missed its limit excuses nothing.
- **What was not enough.** The connection's ideal time has only its ports, and ends long before a shared write does. It misses a pause in the middle of an incast, and an outage of the ACKs.

The stall is `broken` again, at 28x. In 36 incasts with a pause, a silent NIC or a flap, the default transport is `held` at 0.5x to 1.2x.

## The script's other two cases

It still exits with 1. It takes 3.2 times `ideal_ns` as the limit, and assumes that `ideal_ns` includes the outage. Here that bound is 9.6 us with and without it.

| Receiver down | p99 | Verdict | Why that is right |
| --- | --- | --- | --- |
| From 8 to 58 us | 103 us | `held`, 1.6x | Without the fault, too, only 360 of the 512 writes are delivered by 8 us, so the p99 must wait for the repair. 0.2.0's limit was 41 us |
| From 7 to 10 us | 32 us | `held`, 1.9x | It is within 3 times the fault-free fair-share time of 14 us. 0.2.0's transport took 42 us |

Tests: `IncastTrackerTest.TailAllowsForTheOutageOfAConnection`, `OutageExcusesNoOtherDelay`, `OutageOfOneSenderExcusesNoOtherSender`, `StallExcludesTheTimeWithoutAPath`,
and `test_brief_outage_does_not_excuse_a_slow_incast` in `cli/verdict_test.py`.
