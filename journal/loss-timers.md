# Timers from the measured round trip

## Problem

Timers and delay targets came from the configured fabric. With 64 MiB buffers the first timer was 2.7 ms, and a dead plane cost 5.55 times the ideal time.
With 1 us of undeclared delay on each link, the uplink pacer saw a standing queue and halved its rate. Spines with 3 us of extra delay caused 0.22% of spurious retransmissions.

## Decision

[Loss recovery](../docs/loss-recovery.md) has the rules. Each row is one change, on seed 1:

| Change | Case | Before | After |
| --- | --- | ---: | ---: |
| `min_rtt` from probes | Undeclared delay, with the earlier delay-based pacer | 1,374 us | 700 us |
| The initial peaks assume at most 4 R of queue (measured with the route weights) | Deep buffers, a dead plane | 5.55 | 1.013 |
| An ACK avoids the plane of a late member | Unequal delays: spurious retransmissions | 0.218% | 0.002% |
| An early retransmission waits for the flight to drain at the granted rate, and a stripe that others overtake is lost at four query timeouts | Deep buffers, a 512-to-1 incast | 1.203 | 1.010 |
| | ... 100 senders and a dead plane | 1.97 | 1.24 |

## Options and wrong guesses

- **The least data sample as `min_rtt`.** Not built. With 2 us of spread on each fabric link it is about 5 us below the mean route, half a buffer, and a
  latecomer to a standing queue never sees it. Probes have priority, and their median ignores a delayed plane.
- **A `min_rtt` for each plane and leaf** would take 8 kB a NIC at 512 leaves, with under one sample for each entry in a round trip. A connection has one value in 2 bytes,
  and the planes and links that differ have an entry in the path table.
- **Measuring at intervals of time** took an incast from 163,000 to 217,000 control packets. Intervals in samples give 178,000.
- **Wrong guess: unequal delays need longer timers.** The late member's ACK returned on the same slow route, which doubled the skew.
- **Taking a route's excess delay off every sample** hid the queues of an oversubscribed plane from its balancer: 1.18 of ideal, against 1.11. Only a delay above one full queue is taken off.
- **Counting a lone slow packet against its route on a one-plane fabric** kept the timers from growing. On a plane at 1/15 of its rate, 27 to 139 writes timed out on each of 16 seeds.
- **Waiting twice the excess delay for a late member** made a slow leaf cost 1.68 times a dead one, since the delay grew as fast as the wait. The wait now ends with the connection's slack.
- **Four query timeouts despite an overload** caused 0.02% of spurious retransmissions in an incast with 1 MiB buffers.

## Not solved

- An incast into buffers that hold all of it still retransmits a quarter of its packets (before: 54%), although it ends at 1.01 of ideal. [recovery-ablations.md](recovery-ablations.md) has the later fix.
- The rules for silent peers moved into one class with explicit states, but none was removed. Each answers a failure that the fuzzer found ([loss-detection.md](loss-detection.md)).
