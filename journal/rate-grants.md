# Rate grants

## Problem

The adaptive window stayed open until the receiver reported trims, had rules to foresee an overload and others for stale feedback, and regulated by trims alone.
An all-to-all of 1 to 64 MB took 1.087 of ideal with 13% trims, where NSCC took 1.014.

## Options

- **A delay target at the sender**, as in FAST or NSCC. At full load queues wander, and it costs 15% ([congestion-control.md](congestion-control.md)). Unequal cables
  add as much delay as the target. Not built again.
- **The receiver grants rates** (chosen). It knows its capacity and every sender's size, and its marks are fresh however many senders there are. At a multiple of 1
  an incast is exact after one round trip, and the end of an all-to-all needs no foresight.
- **The load from the flags of limited senders** instead of the arrivals, as in consistent marking: mean slowdown 1.039 against 1.037 on 134 random mixes, and 35 misses of P3
  against 23 on 142 fabrics at 2:1. A cap of the multiple by the same sum changed nothing. Both removed.

The uneven all-to-all now takes 1.005 with 0.16% trims.

## Each part by itself

Seed 1; [scheduling.md](scheduling.md) defines the scenarios. "Experts" is `moe.toml` on 128 NICs, at 1.038 with everything.

| Removed | Effect |
| --- | --- |
| The feedback loop (a multiple of 1) | Windowed 5,530 to 5,781 us, experts 1.050. Most of the gain is from the shares |
| Random phases | 64 KiB incast 360 to 408 us, beside a flapping port 6,083 to 9,905 us |
| Marks delay the next stripe | The flapping incast 6,672 us; ring rounds without trimming 936 to 995 us |
| Faster credit after a round trip | Serial posts 3,448 to 3,481 us, experts 1.046 |
| Releasing the share early | Experts 1.045, 64 KiB incast 363 us. The ring rounds are faster without it: 881 us |
| No further write in the first burst | The longest stall of a write in the uneven incast: 0.1 to 11.5 ms |

## Wrong guesses

- **A grant that equals the sender's own rate is harmless.** With 511 peers it split every stripe into single packets and destroyed their order: 2,498 us against 2,464 for the small job.
- **A deeper bucket gives slack.** Stored credit also earned the bonus for waiting, so two stripes of depth had no limit at all (11% trims with three). Even one round trip
  of depth gave 33 misses of P3 against 24, from the bursts when other connections end.
- **Starting at 1.25 times the share**: 33 misses against 26, and an incast into 32 KiB took 1.15 against 1.10.
- **Sending the last packets early** shortens an incast: 366 to 375 us, as without it. Releasing the share one packet early gave 360 to 365.
- **Multiplying the wait by a random factor, or by the marks, at each ACK.** With many ACKs an interval it compounds: up to 12 times the ideal time.
- **Queried stripes measure an overload** without trimming. They also count a fault's losses, so drops now count only as far as there are marks.
- **A twice-lost packet causes the stalls of the uneven incast.** Sending it first is right, but changed 11.7 ms to 11.5. The stalled write was the second one, begun in the first burst.

## Limits

- The gains were chosen on the scenarios above and on the promise tests, in which several margins are a few percent. The bucket's 0.15 R passes
  `AllToAllRecoversFromEachFailureWithin200Microseconds`; 0.125 and 0.25 miss one window of one of its five failures.
- Hundreds of writes of one or two packets put every short packet on the same planes. The others fill, their marks lower the multiple, and such a run
  takes up to 1.22 of ideal, against 1.05 to 1.11 before. A random first plane after each write did not help on average.
- Random incasts of a few hundred microseconds take 1.06 on average, against 1.05.
