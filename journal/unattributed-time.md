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
| Any fault covers its paths (chosen) | 4 | 52 | 158 |

The last rule gives the fewest wrong answers and has no case to tune. I did not examine its four; a fault that moves other NICs' traffic would fit.
I also held unattributed time to the limit of the charges. That only took the second column from 52 to 49, and called 139 us of the slow port's effect queueing, so it is gone.
`--control` decides what this cannot.
