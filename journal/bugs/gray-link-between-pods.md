# Senders to another pod stayed on a gray fabric link

- **Found by** an independent test.
- **How it showed.** The median sender used a link that dropped 2% for 256 to 330 us after its first loss. In one pod it is 10 us.
- **Cause.** The first loss between pods was only doubtful, since the core could be its cause, and one sender rarely has a second.
- **Fix.** With at least 64 routes, the bound at which a NIC already prefers doing without one to losing packets, that loss counts against the route's links.

| Design | Median sender of each of 12 new runs, us | Lost packets |
| --- | --- | ---: |
| Before | 85 to 245 | 473 |
| Report the doubtful loss to the arbiters, whose test then takes its time | 75 to 245 | 351 |
| Count the first loss (chosen) | 16 to 21 | 307 |

- **Cost.** Those rings take 1.002 times as long, as the link is given up. 30 rings beside a dead or gray core take 0.99 of their time, at worst 1.009.
- **Test.** `SlowGrayLinkTest`.
