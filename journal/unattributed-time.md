# Unattributed time on the critical path

**Problem.** Queueing was whatever the other parts left, so it included a fault's indirect effects: a lost ACK, a lower grant, traffic moved onto other links.
It also took a slow port's whole cost if an unrelated block set the fault-free ideal time, because that difference limited the charges.

**The limit** is now also what faults add to the bound of the path's last block with its predecessors alone. The slow port beside a long ring was mostly queueing.
Its fault now has over 900 us, and queueing under 10.

**The rest.** I compared the path's queueing with that of the run without faults, in 201 random jobs of 12 NICs with dependent blocks and one or two faults.
A run counts if the difference is above 5% of the step.

| A write's remaining time is unattributed if | Fault time called queueing | Queueing called unattributed | Runs with any |
| --- | --: | --: | --: |
| Never (with the new limit) | 25 | 0 | 0 |
| It is a wait for the ACK under a fault, or above the limit | 21 | 13 | 108 |
| That, or a fault on its paths destroyed data or delayed its last packet | 8 | 32 | 133 |
| Any fault covers its paths | 4 | 52 | 158 |

I also held unattributed time to the limit of the charges. That only took the second column from 52 to 49, and called 139 us of the slow port's effect queueing, so it is gone.
`--control` decides what this cannot.

**After a fault's end, and off its paths.** The last rule above was still wrong in 12 of 399 new jobs. I had guessed at traffic that a fault moves. Two thirds were after-effects instead: the fault had ended before the write was released.

| Unattributed if a fault has, earlier in the step | Fault time called queueing | Queueing called unattributed |
| --- | --: | --: |
| Covered the write's paths while it was open | 12 | 106 |
| Covered the write's paths at any time | 4 | 119 |
| Covered the paths of any write of its two NICs | 1 | 148 |
| Covered the paths of any write (chosen) | 1 | 149 |

The remaining one is no error: its queueing precedes the first fault, on a chain that is not the healthy run's critical path. The chosen rule is right by construction, and is one comparison.
