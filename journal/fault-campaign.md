# The fault campaign

## Problem

The self-checks catch a wrong byte or a false success. A transport that returns an error whenever it is in
doubt, or never finishes, passes them. The campaign needs a rule for which errors are justified.

## Decision

| Option | Outcome |
| --- | --- |
| Draw only survivable faults, and allow no error | Never reaches the error paths, where the safety bugs would be |
| Allow any error when a fault is present | Would have missed the second bug below |
| Work out from the scenario whether the peer was reachable | Chosen. It errs towards "unreachable", and has raised no false alarm so far |

The checker parses the text of the rows, so it also covers the formatting.

## What it found

None was a safety violation. Rates are from the run that found each.

| Bug | Rate |
| --- | --- |
| Engine: after one leaf's self-check threw, the next leaf ran on its half-filled buffers and crashed | Seed 93 |
| A silent plane or link failure timed out a one-packet tail: probes and repeats shared a plane cursor, so each repeat took the dead plane again | 5 in 10,000 |
| A lost wake-up with no fault at all, after a port was idled for one slot | 6 in 10,000 |
| Repeats and probes locked on to the period of a flapping link, with no backoff | 9 in 10,000 |
| A delay longer than the loss deadline on the only path: a livelock | 1 in 30,000 |
| `single-path` probed all planes, heard answers, and repeated into its dead plane for 8 timeouts | 1 in 30,000 |
| An unbounded pacing gap, longer than the timeout | 1 in 100,000 |
| An advance of the cumulative sequence did not count as progress | 1 in 100,000 |
| Queries filled a degraded link and starved the data behind them | 1 in 100,000 |
| After a receiver's restart, on a route slower than the loss deadline, every rejection outlived its stripe's record: a livelock | 12 in 300,000 |
| The reply to a long-delayed duplicate probe stretched the loss deadline past the timeout | 1 in 300,000 |
| ACKs queued without bound at a degraded NIC port | 1 in 300,000 |
| A rejection took the same dead return plane every time | 1 in 400,000 |
| A slow plane stayed retired when it was the only one left | 1 in 400,000 |
| With trimming off, a dead route passed for congestion, and so never led to probes | 1 in 400,000 |
| Late duplicates counted as progress: a livelock | 1 in 400,000 |
| Route probes filled a link at a twelfth of its rate | 1 in 400,000 |

Two more needed several attempts.

- **Seed 2298010** (24-to-1 through a plane at a twelfth of its rate) was a collapse: every ACK came after its stripe's deadline, so
  the senders had no round trip and no congestion report. Extending the deadline on such ACKs made the seed pass, but its minimized
  scenario still failed all 24 writes. Counting packets by kind showed queries, probes and loss reports filling the link by themselves. With
  queries that back off and no blame during a stall, it ends in 1,060 us, twice the ideal.
- **Seed 3151933** (`nscc`, trimming off) was first blamed on ACKs that do not say whether an arrival was new. They now do, and it still
  failed: the other senders locked one connection out of a drop-tail queue for two timeouts. A flag in the probe reply, that the receiver
  is taking other data, fixed that seed and not 4038517, whose victim had an idle receiver on the same leaf. The flag is gone: without trimming, a peer
  that answers now gets 16 timeouts.

Those from the pacing gap on appeared only after the generator gained extreme settings and timeouts of one to four
round trips, and a clean run of 100,000 seeds did not mean that the next 300,000 were clean. The promise tests found what the campaign does not judge: under oversubscription one NIC settled at 70%
of its share while the total was full.

Mistake: the first liveness limit was on simulated time alone. Minimizing one livelock at line rate took seven
minutes. A limit on packets stops it in under a second.

Later campaigns, of seeds from 20,000,001, and sweeps that add a permanent flap or a slow plane to each scenario, found these:

| Seed | Cause | Fix |
| --- | --- | --- |
| 20243406 | An up time below a round trip, as in 6153173 | [loss-detection.md](loss-detection.md#up-times-below-a-round-trip) |
| 21008037 | With no fault, a 4-byte post set the connection's weight while 130 packets awaited repair: 53 times the ideal | The weight covers unacknowledged packets |
| 25243604 | A delay held `nscc` at one packet, and a flap lost four in five. It had timed out until probe replies reported progress, and then took 4.1 s | Three packets more than the window on a flapping path: 0.95 s |
| 2 of 20,000 with a slow plane | In the one traced, a repair waited 0.93 of the timeout at its own NIC, and that counted as the peer's silence | The silence starts when the repair is sent |

A last pair of sweeps on new seeds found one violation in 20,000 runs with a slow plane, and one in 1,679 with a flap. Neither is fixed ([verification.md](../tests/README.md#limits-of-the-fuzzer)).
The first, a connection with no progress for 16 timeouts, passes at commit b87fc39; the second fails there too.

## Does it detect bugs?

Eleven one-line defects were put into the transport, one at a time.

| Defect | Failing seeds of the first 1,000 |
| --- | --- |
| Success one packet early | 490 |
| No fence between overlapping writes | 181 |
| Sequence comparison without wraparound | 104 |
| Timeout halved | 83 |
| Payload checksum ignored | 78 |
| A restart reuses its incarnation | 67 |
| Duplicates more than 64 packets old are placed | 44 |
| Key ignored | 17 |
| A new incarnation keeps the old one's pending deliveries | 7 |
| An old incarnation reopens the connection | 1 |
| The sender accepts an old incarnation's ACK | 0; 26 of 30,000 |

So 1,000 seeds in the test suite find gross defects, and a change to the incarnation logic needs the long run.

## Rates of rare violations in 0.1.0

- Longer campaigns have found an unjustified timeout, or a run that did not end, in about one of 200,000 seeds, and no safety violation. Most had buffers of
  one or two packets, or links at a tenth of their rate; one needed only a dead link on an oversubscribed leaf. Each of those is fixed, and others are likely to remain.
- Each connection needs a probe and a reply of its own in every timeout, and a link can be too slow for that. The tightest tested case has 772 connections on
  an uplink that carries 5,300 headers in a timeout, with a `control_buffer` of one header. It has no violation. Of 30,000 random scenarios with that buffer,
  links at 1/8 to 1/16 of their rate and the shortest judged timeout, one has an unjustified timeout (`single-path` at 27:1), and one exceeds the time limit (`oblivious` with `nscc`).
  Of 15,000 more, one has an unjustified timeout with the default policy, at 17:1.
