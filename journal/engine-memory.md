# Memory of the main job

**Problem.** With typical hardware the main job took 42.6 GiB against a limit of 40, and `spray check` predicted a quarter of the
peak under heavy loss ([engine-structure.md](engine-structure.md)).

## Where it went

The resident size of one full run, sampled each second, was 28.9 GiB after the set-up, 35.0 GiB for most of the step, and
42.6 GiB in its last 80 us. A leaf has 131,072 writes, so 16 bytes for each write are 2 MiB a leaf and 1 GiB in all.

The end is a burst of short stripes. A retransmission takes one port, the next stripe gets the other seven, and its write ends
with one packet left over. An all-to-all sends all those packets in its last round, so a window has two to three times
the headers, records and ACKs. The sent stripes, the leaf's table of headers and its two outboxes then take 18 MiB a leaf.

## Each change by itself

None alters a digest. The sizes follow from the layouts; the totals below are measured.

| Kept | Bytes a write |
| --- | --- |
| `ReceiverHalf` takes its size from the plan, and stores the delivery in the two counters that have reached 0 | 24 |
| `SendLedger` has no table of messages if each peer has one write | 16 |
| ... and none of connections until a write fails: a message's number is its step | 16 |
| `KeyIndex`: the sender's hash table stores no keys | 10 |
| `QueuedWrite` packs its flags beside its size | 8 |
| The sampled rows are allocated once, their text reuses an outbox, and pools grow by a quarter, not a half | Not measured apart. The step's end, after the last window, adds 0.1 GiB where it added about 1 |

The first, second and sixth rows, without the pools, gave 39.7 GiB; all gave 37.2 GiB, and 32.0 with ideal hardware (was 36.8).
The transport changed in between too, and trims 33 million packets where it trimmed 49. The oracle shares the ledger, so the old and
the new program were also compared on 800 random scenarios, 199 of them with failed writes: the later changes left every digest equal.

## Fewer short stripes: tried and dropped

The main job with 512 hosts, a quarter of the sizes and typical hardware; one run each.

| Option | Peak MiB | Slowdown |
| --- | --- | --- |
| Unchanged | 1,144 | 1.033 |
| A write's last 1 to 3 packets leave in the same turn | 1,118 | 1.036 |
| ... and in its last 16 packets, a port that is one packet behind joins the stripe | 1,084 | 1.036 |
| Such a port always joins | 1,070 | 1.035 |

The last row halves the burst, and the run took about 5% less CPU. But it took step.toml from 1.019 to 1.026, and a fabric with a tenth of its
links down from 1.08 to 1.20, on two seeds each, probably because it also fills the slots that are left idle on purpose.

## Heavy loss

Two tables grew with each lost packet. `ChainRecorder` kept the delay of every repaired packet, 46 of 152 MiB, and now keeps that of the
packet that completes a write. The evidence for suspects is now bounded within a step ([suspects.md](suspects.md)). The rest is bounded,
and the estimate has three new terms, from `LossRates`:

- a burst until routes are retired, in proportion to the mean loss rate;
- stripes that stay split, with the square root of the loss rate in the best plane;
- the evidence.

One rate for both of the first two would have predicted 3.7 times too much for one lossy plane, which the transport retires. On the 23 cases that
the constants were fitted to, with losses from 0 to 34%, the estimate is 0.76 to 1.52 times the peak; it was 0.08 to 1.26. On the 25 speed cases, most of which were not
fitted, it is 0.74 to 1.53.

A dead plane still adds about 30 MiB a leaf, mostly outboxes and headers, for one burst of losses and queries. It is in the estimate, and was not reduced.

## The wrong guesses

- **`LeafRecorder::record_write` takes 99 bytes a write.** That holds at 512 hosts, where every write has a row. The main job samples 7.5%.
- **512 hosts stand for the main job.** There the ring's peer is also an all-to-all peer of every NIC, so the ledger keeps both tables.
