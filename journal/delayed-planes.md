# Delayed planes

Superseded: a delayed plane is now a port with a penalty ([route-weights.md](route-weights.md)).

## Problem

A plane whose round trip exceeds the loss deadline counted as dead, so one of two planes with 10 us of extra delay doubled the time of any write.
An earlier attempt restored it and raised the deadline, and gained nothing ([loss-detection.md](loss-detection.md), "A slow link"): the window and the sequence range then
bound the rate.

## Decision

The NIC keeps one extra delay and the planes that have it, and takes it off the timers, the samples and the packets in flight.
Every controller then sees a normal plane. A delay for each connection would be more exact, but does not fit its two cache lines.

Geometric means of the slowdown on 500 random 32-NIC fabrics, with 5 to 40 us on each link of a NIC port, leaf or plane, and writes of 100, 500 or 2,000 us. The ideal time leaves the delay out.

| Variant | Slowdown |
| --- | ---: |
| Before | 1.340 |
| Delayed planes, for connections that need 2.5 of their round trips more | 1.273 |
| ... a sequence range of eight deadlines | 1.253 |
| ... in its place at least 4,096, which leaves the default fabric's bitmaps unchanged; and no capacity cut in the period in which a plane returns | 1.241 |
| ... for connections that need 1.5 round trips more (chosen) | 1.235 |

On 500 new fabrics:

| Variant | All | Source routes, 2,000 us | Entropy labels, 2,000 us |
| --- | ---: | ---: | ---: |
| Before | 1.337 | 1.310 | 1.386 |
| The last row above | 1.245 | 1.116 | 1.189 |
| ... late samples of retired paths are ignored | 1.243 | 1.115 | 1.181 |
| ... first ACKs count as skew, and a waiting stripe keeps its record | 1.235 | 1.098 | 1.168 |
| ... the capacity cut needs a mark, in place of the rule for returning planes (chosen) | 1.209 | 1.058 | 1.117 |

Writes of 100 us gain nothing. The last row costs planes at a fraction of their rate a little: 1.079 to 1.086, and 1.0574 to 1.0582 over all degraded targets.

## Wrong guesses

- **The end of a write can be noticed at the delayed ACKs.** There are none for the first round trip after the return, so an all-to-all that was admitted late went from 1.14 to 1.26. Until then every ACK counts.
- **Fewer queries can only help.** Each stripe was queried, since its first ACK is held for the whole ACK delay. Counting that as skew lengthened the timers, the cumulative sequence then released each stripe before its delayed ACK,
  and the extra delay expired for lack of samples: 1.10 to 1.43 in the worst run.
- **The plane balancer errs only when the plane returns.** All of a delayed plane's members are late, so any period with few arrivals cut it further.

## An incast behind a delayed leaf

A 50-to-1 incast without trimming once took 1.80 of its ideal time, against 1.37 at b87fc39. That was no regression: over 24 seeds the older code took 1.29 to 2.10, and the newer 1.26 to 1.66.
The first packets on the delayed plane were acknowledged after 170 us, while they still waited for their retransmission. Those samples stretched the loss deadline to 160 us, long after the plane
had been retired. Without them, 21 of the 24 seeds take at most 1.06, and the others 1.20, 1.33 and 1.43.

## Not solved

- An extra delay beyond the sequence range, or a NIC with hundreds of peers: the plane still counts as dead. Each of those peers would have to learn the delay from a few stripes.
- With entropy labels, a plane whose delay is below the loss deadline is never probed. The label balancer idles it as if it had a queue: up to 1.69 with two planes, before the last three rows.
