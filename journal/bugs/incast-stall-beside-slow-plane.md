# An incast stalled beside a slow link or a delayed plane

Found by an independent test of the transport. With two planes, a receiver's link at 100 Mbit/s stalled a connection for 22.6 ms although the other link was healthy,
and 2 ms of extra delay on one plane gave a p99 of 9.4 times the fair share. Random 512-to-1 incasts with such faults reached 70 ms and 137 times.

## Causes

Each of 512 senders has about one packet in flight, so a single sample decides its state.

| Cause | Fix |
| --- | --- |
| A late reply to an old probe of the slow plane ended a silence, so that plane carried all data and the timers rose to 12.5 ms. Outside a silence it delayed the next first probe by twice its round trip, or became `min_rtt` | A reply that is slower than the loss timeout, and was overtaken by another answer, goes to path health alone |
| A lost packet stayed recorded while its retransmission waited for the grant. Its ACK, 8 ms later, set the peak round trip, which decays by 1/256 a sample | Such an arrival gives no sample |
| The receiver throttles the port that has the trims, which is the healthy one. A sender with that advertisement also queried only on the slow plane, so no ACK replaced it | The second query goes on all planes |
| A slow link delivered trimmed headers for 30 ms after the step. They lowered the multiple to 1/8, and the next step began with waits of 1 ms | A sample without senders changes nothing |

## Results

Incasts of 4 to 512 KiB on 2 to 8 planes, in two steps, with and without trimming. The slow link has 0.1 to 10 Gbit/s, and the delay is 20 us to 2 ms.

| P4 `broken` | Slow link | Delayed plane |
| --- | ---: | ---: |
| Before, of the 150 seeds used for the work | 27 | 36 |
| All fixes but the second | 0 | 8 |
| All but the third | 0 | 1 |
| All | 0 | 0 |
| Before and after, of 100 new seeds | 19, 0 | 12, 0 |

On the new seeds the steps take 0.70 and 0.86 of their earlier time in the geometric mean. The worst run takes 1.09 and 1.22 times as long, and 1.27 among the others:
a sender whose timers had risen to a delay of 200 us used to get some data through that plane. A delay that makes one of two planes useless leaves a p99 of twice the fair share.

## What failed

- I first blamed the half of all packets that still go to the slow plane, whose losses count as congestion. Queries that named their plane let the receiver's port weights avoid it.
  That fixed no further run, and steps beside a delay of 20 us took up to 1.44 times as long. It is not kept.
- Omitting the sample of every lost packet beyond one loss timeout kept senders from learning a delay on all planes. Three existing tests caught it. The rule now needs four loss timeouts and progress in between.

## Regressions

An independent test of the change found two.

- If every route has a long queue, trimmed headers pass it and count as progress, so no arrival gave a sample. A stream into links of 1 Gbit/s took 51 instead of 10 ms.
  The second fix now needs a grant below one stripe in a round trip. Requiring a timely latest arrival instead also fixed it, but needed state and left 1 of 120 delayed-plane incasts `broken`, against none.
- An overtaken reply did not end its plane's run of symptoms. If the other plane died later, a write took two of the slow round trips instead of one. The reply now counts as a delivery.
  The first guess, that a slow answer passed for the overtaking one, was wrong: three rules against that changed nothing.

Tests: `DegradedPlaneIncastTest` and `DegradedReceiverTest` in `scenarios/runs/incast_test.py`.
