# What a fault costs

**Problem.** Faults were ranked by lost packets. In 16 steps of 1,024 NICs with 29 faults, the six rows were spines and fabric links that cost no ideal time,
with 349 to 4,255 lost packets. A NIC link that added 403 us, 13% of two steps, lost 124 and was absent. And `--control` divided by the sum of the steps' own times,
so a 5 s outage in a 9 s job printed +38,525% for +51.8%.

## The ideal cost

| Option | Work | Why not |
| --- | --- | --- |
| The whole bound again with each fault alone | Faults x writes | Not built: 5,277 faults and 67 million writes in the field job |
| The bound without each fault | The same | Two dead NIC links of different NICs each cost 0 |
| Divide the step's excess so that the costs add up | Touched resources | 5,000 links that delay their own leaves a little would dilute the one fault that sets the bound |
| Each touched resource from its fault-free busy periods (chosen) | Touched resources | Dependencies are estimated |

A resource's delay is divided among its faults in proportion to what each adds alone, and counts as far as the resource then ends after the fault-free ideal.
With dependencies, a NIC's delays add up along its own blocks. The step's exact bound then sets the scale, so a lone fault's cost is exact.

Measured against runs with each fault alone, in 240 random jobs of 12 NICs with three faults:

| Jobs | Lone fault exact | Top fault costs at least 90% of the costliest | Error over the step's fault-free time: median, p90 |
| --- | --: | --: | --- |
| Without dependencies | 360 of 360 | 95 of 97 | 0, 2.3% |
| With, from busy periods alone | 351 of 360 | 77 of 90 | 0.002%, 4.0% |
| With, ring rounds paced (chosen) | 360 of 360 | 81 of 90 | 0.002%, 2.8% |

- **Failed first.** I took a NIC's busy periods for its activity. A ring's release times are loose bounds, so its ports seemed idle towards its end, and an
  outage of 1 ms there cost 0. Rounds are now spread over the ring's fault-free time.
- The "errors" include faults that cost more together than alone, which the division means to report.
- **The bound itself scanned every fault for every NIC.** It now has an index by leaf. The field job at full size with tiny writes took 75.0 s of CPU before, and 50.8 s with the index and the costs (one run each).

## The repair cost

A gray link costs almost no ideal time, but a step can wait for its last retransmission. That wait is measured on the step's last write, and limited by the time after the ideal end and after the
latest write that needed no such repair. Neither cost has indirect effects: in the job above they explain 403 of the 666 us that `--control` measures.

A failed step's ideal time is no cost: 16 failed steps in one 5 s outage would add up to 41 s. Such steps are counted instead, and rank first.
