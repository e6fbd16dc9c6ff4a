# The worst rings, spurious retransmissions, and what each rule gains

## Problem

The worst ring beside a degraded component took 1.165 times as long as beside a dead one, and 1.36 on seeds 1 to 300 of `survey_degraded.py`. Unequal delays had no margin on spurious
retransmissions, and an incast into 64 MiB buffers repeated a quarter of its packets. Path health and loss recovery were also to shrink from 3,450 lines to about 2,300.

## Causes

Each was found in a log of every loss and every change of a component. A number alone is a seed of the ring survey, and its figure the time over the dead component.

| Cause | Change | Case | Before | After |
| --- | --- | --- | ---: | ---: |
| A packet that a slow port had dropped waited for twice the port's delay, since each new write renewed the slack | An earlier write's slack falls with its age | 71 | 1.36 | 1.00 |
| A penalty of two round trips is too short where ACKs are lost too | It grows with the failures | 39 | 1.22 | 1.06 |
| After a write's last timely ACK, the late packets of one link are consecutive and implicated the port | A run needs different spines | 277 | 1.11 | 1.01 |
| A port that loses half its packets answered one probe, and returned without a penalty | Probes in pairs | Leaf with 30% loss: slowdown, 12 seeds | 1.186 | 1.128 |
| The peer's advertisement explained every loss at its flapping port | Each outage counts as a sporadic loss | 1223 | 1.16 | 1.03 |
| The first reorder window of entropy labels was two full queues | One | 1331 | 1.14 | 1.06 |
| The links of a lossy plane were held down, and their detours have no siblings | The port explains them | 2208 | 1.26 | 1.06 |
| Drops at one full queue retired its link | A loss on a delayed route is doubtful without trimming | 2305 | 1.14 | 1.04 |
| Two full queues looked like a slow link, and retiring one of 16 overloaded the rest | The threshold rises by 16 / n queues | Two planes, a dead spine: misses of P3 in 16 | 15 | 1 |
| A first late sample was taken off the skew, and running timers ignored a wider window | Only known delays are taken off (alone: 0.005%), and an expiry checks the window (alone: 0.010%) | Unequal delays: spurious, worst of 8 | 0.010% | 0.000% |
| An idle NIC retransmitted at the peak round trip, while the queue still grew | It waits for twice the peak queueing delay, up to a buffer (2.2%) or 1.25 times that delay | Deep incast: spurious | 25% | 0.07% |

The first three were measured together. Alone, they took the runs above 1.05 from 19 of 300 to 6, 18 and 15.

Each new set of 400 seeds had two or three runs above 1.10, each time with new causes. The last set's worst, 1.18 and 1.17, have 200G links, 64 KiB buffers and typical hardware, and are not fixed.
The published seeds, which were not traced, have a mean of 0.999 and a worst run of 1.103.

A lossy NIC link stays in use, because retiring does not pay: with 2%, 10% and 30% loss `gray-nic-link.toml` takes 0.992, 1.000 and 1.000 of its time with the link dead.

## Each rule by itself

One rule was switched off at a time, after the first three changes. "Rings" are 120 of the survey: the mean and worst time over the dead component, 0.998 and 1.07 with every rule. "Bulk" is 80 long transfers on 2 to 8 planes beside
one lossy, slow, delayed or flapping component: the geometric mean slowdown, 1.098 with every rule, and the worst run over the same with the rule. A single bulk run moves by up to 10% with any change.

| Without | Rings | Bulk | Decision |
| --- | --- | --- | --- |
| The receiver's port weights | 0.998, 1.07 | 1.131, 3.35 | Kept |
| Waiting for delayed routes | 0.996, 1.07 | 1.119, 1.70 | Kept |
| ... and their exemption from the window | 0.998, 1.07 | 1.100, 1.17 | Kept |
| Avoiding up to half of the planes for their delay | 0.998, 1.07 | 1.114, 1.22 | Kept |
| The limit on a step of the peak skew | 1.000, 1.07 | 1.112, 1.22 | Kept |
| Delays from probe replies | 1.000, 1.07 | 1.104, 1.20 | Kept |
| ... and their updates; the backoff after a slow reply | 0.998, 1.07 | 1.098, 1.04; 1.06 | Kept |
| Lateness of a packet without siblings | 0.998, 1.07 | 1.101, 1.09 | Kept |
| Taking a route's delay off its samples | 0.998, 1.07 | 1.100, 1.14 | Kept |
| Lossy ports | 1.014, 1.49 | 1.097, 1.03 | Kept, with one bit in place of a record of the last loss |
| Fast decay of the peaks at a step's end | 1.000, 1.15 | 1.098, 1.03 | Kept |
| Forgetting the links that a port's penalty explains | 0.999, 1.10 | 1.097, 1.03 | Kept |
| Cancelling a loss | 0.997, 1.07 | 1.096, 1.02 | Kept: a tenth of the links down takes 1.135, not 1.096 |
| Undoing the notice of a dead route | | | Kept: the same takes 1.189 |
| Cancelling a link's doubtful loss beside a lossy port | 0.998, 1.07 | 1.097, 1.02 | Kept: the gray NIC link takes 1.045 of ideal, not 1.023 |
| A `min_rtt` for each peer | 0.999, 1.07 | 1.096, 1.07 | Kept, for a peer that is far in every plane; no set has one |
| Link signals as failures | 0.998, 1.07 | 1.098, 1.00 | Kept: `paths.retirements` counts them |
| Fractional weights of links | 0.998, 1.07 | 1.097, 1.00 | Removed |
| A growing delay as an overload | 0.998, 1.07 | 1.098, 1.00 | Removed |
| Doubting a notice beside three held links | 0.998, 1.07 | 1.098, 1.00 | Removed |

On 50 entropy fabrics of the failover survey, with a slowdown of 1.029: 1.032 without the initial gain of the averages or without postponement, 1.031 without the hold time, 1.030 with a constant gain and 1.029 without dropping old labels.
The last two rules are removed; 140 further runs showed no cost.

On 40 such fabrics without trimming and 30 with many dead links, no rule for silent drops moved the mean by more than 0.002. They serve incasts and `nscc` ([loss-detection.md](loss-detection.md), [path-health.md](path-health.md)), which those sets lack, and stay.

## Wrong guesses

- **A rule that no survey needs can go.** The fractional weights had hidden the false overloads of two-plane fabrics: without them one scenario missed P3 on 24 of 24 seeds, not 3. The higher threshold removes the cause.
- **A second probe after the first answer can confirm a port.** It costs nothing while the port is dead, but gave 1.151 against 1.128, and a repaired plane returned a round trip later.
- **A wait of one query timeout is enough for a delayed route.** The rings gained as much, but bulk went to 1.115.
- **An expiry should check the peak round trip too.** Two runs with 100 us of extra delay took 10% longer.
- **Any late sample may be taken off the round trip.** An incast beside a slow plane went from 1.073 to 1.095; only a delay that the table has accepted is taken off.
- **No gain beyond noise:** a limit on the steps of the peak round trip, a reorder window from the ACK's hold time, a loss deadline from the measured `min_rtt`, a query before every loss, and two query timeouts
  in place of four beside a known fault.

## Not smaller

The removals saved about 90 lines, and the detours and fixes added about 130. Nearly every remaining rule is worth 10% or more in some run, or answers a failure that the fuzzer found.
2,300 lines would need a feature to go, such as the balancing of entropy labels (560 lines) or the use of delayed planes.

The simulator runs 0.3% more instructions on a healthy 64-host copy of the main job, mostly for the tests of a pending detour, and 0.7% more with its faults (cachegrind, 765589a against its second ancestor,
without link-time optimization). A connection's size is unchanged.
