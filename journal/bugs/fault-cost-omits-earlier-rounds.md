# A fault that doubled a ring's time cost nothing

- **Found by** an independent test.
- **Symptom.** A dead link took a ring of 100 short rounds from 371 to 795 us. Both its costs were 0, below a critical path that gave it 404 us.
- **Cause.** The repair cost was the wait of the step's last write alone.
- **Fix.** It is at least the fault's time on the critical path, less its ideal cost. The faults share the step's time beyond its ideal.
- **Result and cost.** Against `--control`, in 300 random dependent jobs of 16 NICs with one fault. A third use the oblivious policy. Errors are shares of the healthy step:

  | | Median | p90 | Over 5% too low | Over 5% too high | Cost 0, of 189 that lost over 5% |
  | --- | --: | --: | --: | --: | --: |
  | Before | 8.4% | 93.5% | 180 | 1 | 93 |
  | After | 2.5% | 14.2% | 38 | 58 | 6 |

  A repair can overlap a wait that the healthy run has too, and only a control shows that.
- **Not fixed.** Indirect effects, and queueing that reads [unattributed](../unattributed-time.md).
- **Test.** `FaultCostTest.test_cost_includes_the_repairs_of_earlier_rounds`.
