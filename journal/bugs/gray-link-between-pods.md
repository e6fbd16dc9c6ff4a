# Senders to another pod stayed on a gray fabric link

- **Found by** an independent test.
- **How it showed.** The median sender used a link that dropped 2% for 256 to 330 us after its first loss. In one pod it is 10 us.
- **Cause.** The first loss between pods was only doubtful, since the core could be its cause, and one sender rarely has a second.
- **Fix.** With at least 64 routes, the bound at which a NIC already prefers doing without one to losing packets, a probe takes the route of that loss. Its answer rules out a dead core, and holds the route's links down.

| Design | Median sender of each of 12 new runs, us | Lost packets |
| --- | --- | ---: |
| Before | 85 to 245 | 473 |
| Report the doubtful loss to the arbiters, whose test then takes its time | 75 to 245 | 351 |
| Count the first loss | 16 to 21 | 307 |
| Count it if the same core answers (chosen) | 30 to 32 | 293 |

Counting every first loss looked free beside one dead core. An independent test then ran 12 dead core links: each cost a healthy link with all its cores, and a ring took 1.25 of its ideal time for 1.03.

- **Cost.** A lossy core link still costs its senders that spine in that plane.
- **Test.** `SlowGrayLinkTest` and `DeadCoreLinkTest`.
