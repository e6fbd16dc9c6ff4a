# A flapping plane cost far more than a dead one

Script: `transport/flap-throughput-collapse`. Found by an independent test of the transport.

## Symptom

With one plane down for 5 us in every 20, the worst 100 us window of a ring had 71% of the surviving capacity. Senders retired healthy planes.

## Causes and fixes

Each row adds to those above. The survey is 160 random rings and permutations under one fault, judged in 20 us windows.

| Cause | Fix | Script | Survey: below 85%, and the worst |
| --- | --- | ---: | ---: |
| | | 71% | 6, 0.5% |
| A stripe whose ACK was lost counted against all eight routes | Only a lone packet, or a member with a placed sibling, is evidence | 81% | |
| One member's excess delay made the whole stripe wait, past both queries | The wait needs a placed sibling, or a delay on every missing member | 96% | 6, 13% |
| Beside a second port with a penalty, retransmissions took the lossy port, three times in a row, until the sequence range was exhausted | They avoid up to half of the ports for losses | | 5, 69% |
| Each retransmission left the ports idle that it avoided | New data uses them | | 1, 72% |

The report expected 90% from the first fix alone; the second cause hid behind it. Holding down a port that relapses was not needed, and would keep a repaired port unused for up to 38 ms.

The remaining miss is a leaf that is down for 85% of each 55 us, with entropy labels and typical hardware. I did not record its seed.
After [the fixes of the port weights](failover-throughput.md), the survey's first 30 seeds with such a flap (45 to 65 us, down for over 75%) had at least 0.868, so it has no expected-failure test.

## Test

`DegradedComponentTest.QuicklyFlappingPlaneCostsNoMoreThanADeadOne`.
