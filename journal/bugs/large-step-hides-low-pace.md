# A large step never reported a low pace

- **Found by** reading the verdict's code.
- **Symptom.** In a step of over 2^27 packets, P3's `limit_exceeded` was `null` even at a pace of 1%, unless the recovery test failed too.
- **Cause.** Such a step had only a lower bound on its pace, which can show a pass but no miss.
- **Fix.** An upper bound from the same records. It shows [about a quarter](../verdict-limits.md#large-steps) of the misses, so this is only partly fixed.
- **Cost.** A second pass at the step's end over the receivers whose lower bound fails. Nothing for each packet.
- **Test.** `ExceededLimitTest.test_large_step_reports_a_low_pace_that_no_bottleneck_explains`, and `PaceBoundTest`.
