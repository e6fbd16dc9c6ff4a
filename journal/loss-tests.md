# Health that outlasts idle time

## Problem

Every hold-down and penalty ended by the clock, at most 38 ms after its symptom, and steps are 300 ms apart. Beside a spine that drops 30%, each step of 1 MiB took 34 us instead of 21.
The same clock kept a repaired link out of use for 75 ms, and a flapping port was used again with its first answer, so P3 was broken on four planes.

All figures are from `bench/transport/survey_steps.py` on seeds 1 to 1,200, as the geometric mean of the time over 0.3.0's, with the counts of runs that are over 5% faster and slower.
About 3% of the runs move by 5% in each direction with any change, since one late loss decides a short step.

The final design, with the transport's other changes since 0.3.0, was then run once on 800 seeds that nothing was tuned on, from 500,001: 0.989 (88, 36), with 1.105 times the packets and no failed write.
Drops gain most (0.971). Background loss (1.002) and long permutations (1.003) gain nothing. Six of the seven worst runs have a flap, up to 1.27 for a NIC link on two planes that is down for 10 of every 54 us.
I suspect that probation gives up the link's 80% of useful time there, and have not confirmed it.

## Options

| Design | Lossy spine: first fast step | Survey | Packets |
| --- | ---: | --- | ---: |
| Count only the time with traffic | Not built. A false hold-down would last as long as a true one, so background loss would retire ever more links | | |
| Each sender tests the route that lost its packet, against its own mean loss rate, and reports a failed test to the arbiters | 10 to 12 | 0.994 (30, 17 of 400) | 1.10 |
| **The arbiter tests its link on any report, against a sibling link** | 2 | 0.994 (90, 53) | 1.18 |
| ... with 16 pairs if the route is down, and no early test of ports | 2 | 0.994 (86, 43) | 1.11 |

The senders' tests failed because a route that loses 30% mostly looks dead, and a dead one is probed only beside traffic, once a step. The sibling removed an estimator of the background rate,
and with it the cases of a lossy plane and of a dead target. The packets are those of these small jobs, whose incasts have few.

## Each change by itself

From the design with early tests, each removed alone:

| Removed | All | The faults that it is for |
| --- | ---: | --- |
| Nothing | 0.9940 | |
| The arbiter's tests | 0.9999 | Drops 0.983 to 1.000, corruption 0.987 to 0.999 |
| Probation of flapping ports | 0.9955 | Flaps 0.986 to 0.994. Repaired faults 1.002 to 0.999: a port returns a step later |
| A test of a port as soon as it is lossy | **0.9928** | Background loss 1.005 to 1.001. It is gone |
| The limit of 256 `min_rtt` on an untested penalty | 0.9941 | None here. The README's repaired plane recovers in its second step, not after 75 ms |

| Later change | Without | With |
| --- | --- | --- |
| A receiver probes a port that has had no data for a round trip | Dead links 1.000, incasts 1.000. A short incast beside a dead link: 97 us in every step | 0.994, 0.993. 31 us from the third step |
| An excess of 4 lost probes confirms a link, not 3 | Background 1.0010, worst 1.14; drops 0.9841 | 1.0006, 1.09; 0.9845. With 5, corruption went from 0.991 to 0.992 |
| No probes behind the NIC's own retired port | A dead plane and spine at 25 Gbit/s: 2 of 60 seeds miss P3 once receivers find the plane too | 0 of 60 |
| A NIC with idle slots takes another spine | An incast on two planes beside a dead link: 1,378 us | 1,369 us |
| The port weights' gains follow the plane count | That incast misses P3 in 15 of 20 seeds, and an all-to-all after two failures in 15 | 2 and 0; 1,321 us |
| A run of losses retires a SUSPECT port | Beside 41 dead links its probes were so far apart that a dead leaf lost 94,000 packets, against 60,000 in 0.3.0 | 60,000 |
| A verified route whose probe was slow takes one packet | After an outage beside a plane at 100 Mbit/s, a whole window took that plane before the others had answered: a stall of 4 to 10 ms in 7 of 24 seeds, and in 19 once receivers retire silent ports | 0 of 24 |
| The other planes are probed while that packet is in flight | After a pause beside a link at 10 Mbit/s, 6 of 24 seeds stall for 2 to 8 ms more (2 before these changes). Dropping the route when an ACK retires its port left 6 | 1 of 24 |

P3 misses of the known issues on seeds 1 to 20 (40 for the short writes, 8 for the plane), by the verdict from exact placements, before and after all of this:
the flapping leaf 17 to 0, the flapping plane 4 to 0, short writes beside a dead plane 23 to 0, the incast on two planes 20 to 2, and two consecutive failures 21 to 4 of 24.
The random surveys that had found them were not repeated.

## Costs

The main job on 512 hosts takes 1.010 of ideal, against 1.011, and 2% more processor time in one pair of runs on a loaded machine.
Short steps with entropy labels beside four dead links take 3% longer (64.9 against 63.1 us, 60 seeds); dropping a lost label's copies explains a quarter of that, and I did not find the rest.

## What failed

- **Probation for any port that fails within (n + 4) round trips of its restoration, counted to the detection.** An incast into a port that is up for 50 us in 100 lost the use of that time.
  The time now runs to the transmission of the lost packet, and the bound is n / 2. Flaps went from 0.984 to 0.989 in the survey, and the README's two flaps still hold P3.
- **Lower gains of the port weights on two planes, for all traffic.** A ring beside a dead spine went from 1,486 to 1,527 to 1,545 us. With one sender, a skipped slot is idle, and the
  loop's gain is what it is on eight planes. Only several senders move the load. Scaling by whether the fabric trims passed every test, and had the same regression with trimming (1,555 us).
  Full gain once the integral has fallen was worst: 20 of 20 misses.
- **Three guesses at the stall after an outage:** that a reply through another port marks a slow route (no change), that such a route should carry no data (every seed stalled, for 10 ms), and that its first reply should be ignored (its copies ended the silence). One trace showed a reply that took 2.6 ms, and 38 packets sent in the next 6 us.
- **The test's random far leaf** had no NIC in the plane, in 3 of the fuzzer's first few thousand seeds, and the search for one never ended. No survey has one-plane NICs, and the suite's 300 seeds missed it.
- **Forgetting the links behind a port that the receiver has found dead** changed nothing. The cost was the probes.
- **A sample of delay on a port that only transmits** restored it in both directions. That is fixed, but the README's one-way failure still misses in 10 of 20 seeds, at NICs that the fault does not touch.
- **Keeping the label of the probe that ends a silence,** for one live spine of 32. The step still takes 100 ms: a probe and its reply hash independently, so one in 1,024 returns.

## Entropy labels and a gray link

A link drops 2% under writes of 64 MB. The table has the median over the senders of the time from the first loss to the last use, as the median of 16 seeds, and the survey's 420 runs with entropy labels.

| Response to a loss | Departure, us | Survey |
| --- | ---: | --- |
| Replace the label (0.3.0) | 243 | 0.997 (23, 12) |
| Drop its copies too | 95 | 0.997 (32, 21) |
| ... and create no random label for 256 R | 98 | 0.997 (31, 20) |
| ... and drop half of the plane's labels | 21 | 1.012 (25, 53) |
| ... three quarters | 23 | 1.022 (24, 82) |
| **Half, only for a first loss in one plane, with 16 R of data left** | 20 | 0.997 (26, 15) |

A connection has about 28 labels in a plane, so another one shares the link in about half of the cases, and shows that only by its own loss, after 500 us. The slowest sender still stays for the whole write.
Only a test of every label would find them: by estimate 5,400 probes, 28 us of a port, for a fault that costs the step nothing (673 us before and after). That was not built.

A gray NIC link stays in use, since long writes would take 8/7 of their time without it.
