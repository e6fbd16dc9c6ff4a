# A flap without traffic hides a miss of P3

- **Found by** an independent test of the operator's tools.
- **Symptom.** A dead plane with oblivious paths is `broken`. If an idle NIC's link is also down for 5 us in every 210 us, it is `not_tested`.
- **Cause.** `find_judged_segment` exempted 200 us after each outage of any flap. `pace_judge.py` had the same mistake.
- **Fix.** A flap's outages count only in the steps in which it covers a write's path.
- **Check.** Of 60 random rings with a failure and a flapping NIC link, 9 changed their verdict, all from `not_tested`: 7 to `held`, 2 to `inconclusive`.
  In all 38 whose score changed, the corrected `pace_judge.py` is on the same side of 0.85, and differs by 0.04 on average. 60 jobs of `survey_recovery.py` keep their scores and verdicts.
- **Test.** `IdleFlapTest` in `cli/verdict_test.py`.

An independent test of the fix found quadratic time for a flapping spine above traffic within leaves, since each leaf scanned all writes.
The plan now caches whether any write crosses leaves (`DetectsTrafficBetweenLeaves`). At 8,192 hosts the finder's job takes 1.5 s, against 1.3 s without the scan.
