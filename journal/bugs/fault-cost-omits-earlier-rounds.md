# A fault that doubled a ring's time cost nothing

- **Found by** an independent test.
- **Symptom.** A dead link took a ring of 100 short rounds from 371 to 795 us. Both its costs were 0, below a critical path that gave it 404 us.
- **Cause.** The repair cost was the wait of the step's last write alone.
- **Fix.** It is at least the fault's time on the critical path, less its ideal cost. The faults share the step's time beyond its ideal.
- **Result and cost.** Against `--control`, in 300 random dependent jobs of 16 NICs with one fault. A third use the oblivious policy. Errors are shares of the healthy step:

  | | Median | p90 | Over 5% too low | Over 5% too high | Cost 0, of 189 that lost over 5% |
  | --- | --: | --: | --: | --: | --: |
  | Before | 8.4% | 93.5% | 180 | 1 | 93 |
  | All kinds of fault | 2.5% | 14.2% | 38 | 58 | 6 |
  | All but `degrade`: chosen | 2.8% | 20.5% | 62 | 47 | 22 |

  A repair can overlap a wait that the healthy run has too, and only a control shows that.
  The path charges a degrade its share of a full queue, even an empty one. An independent test found a plane at 90% charged 102 us of a ring's hardware delays, for 3, and ranked above a real pause. So a degrade keeps its earlier cost.
- **Not fixed.** The waits behind a degraded link, indirect effects, and queueing that reads [unattributed](../unattributed-time.md).
- **Test.** `FaultCostTest.test_cost_includes_the_repairs_of_earlier_rounds` and `test_a_mild_degrade_is_not_charged_the_delays_of_the_hardware`.
