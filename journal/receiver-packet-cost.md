# The receiver's cost of a packet

**Problem.** In the main job, receiving a stripe of 8 packets and building its ACK took about a quarter of the time: 175 instructions for each member,
800 to open the stripe and 550 to close it. The aim was half of that. **The job takes 0.92 to 0.95 with the first group of changes below, and about 1.5% less again
with the second. That is about three tenths of the receiver's share, so the aim is missed.** No digest has changed.

## How it was measured

meridian.toml with 512 hosts and a dead spine, on one thread of a loaded Emerald Rapids. Nothing here ran at full size.

| Method | Error |
| --- | --- |
| Callgrind's instructions for a stripe, in windows 56 and 57, with AVX2 | None, but shares still settle in those windows, which adds about 90 to the opening |
| Two programs take turns window by window on one core | 2% |
| One program draws a variant for each block of 32 NICs, and times the block. "Of the NIC stage" below; that stage is about two thirds of the time | 0.3 to 0.7%. The variants share the branch predictor, so single gains add up to more than the joint one |

## Fewer instructions

| Change | Instructions a stripe, without a profile |
| --- | --: |
| A checked stripe holds pointers to its pending ACK, connection, `ReceiverHalf` and progress record. One version number replaces each member's lookup of its ACK. Stripes that are sampled, end a write or may repair a loss take a second function. The ACK deadline is cached | -363 |
| The four bytes of a pending ACK that a member changes are not adjacent: GCC had merged their updates into one store, with 24 instructions for 9. `ReceiverHalf` tests an inner placement with one comparison | -193 |
| The ACK of a whole stripe is built by a template instance without trims and errors. `ShareTable` caches its weights, and `PortWeights` counts with an explicit vector | -153 |
| No second poll after a stripe, unless something is due | -67 |
| A connection that is new or out of step takes a function of its own | -44 |

Together, with a profile, the receiver's functions fell from 3,050 to 2,400 instructions. The times, in two pairs each:

| Scenario | CPU time |
| --- | --- |
| Main job | 0.92, 0.95 |
| The same with 128 hosts and writes of 64 KiB | 0.93, 1.02 |
| all-to-all.toml | 0.96, 0.96 |
| step.toml with entropy labels | 0.96, 0.96 |
| permutation.toml | 0.97, 0.98 |
| moe.toml | 0.98, 0.98 |
| incast.toml | 0.99, 1.01 |

## Fewer mispredicted branches

| Change | Gain, of the NIC stage |
| --- | --- |
| A packet's size flag is tested before the cache of stripes, so an ACK costs one misprediction and not two. It adds instructions | 1.1% |
| `FlatMap` takes the first step of a probe sequence without a branch | 2.1%; 0.6% with typical hardware |
| `AckCoalescer` removes closed ACKs by a bit mask, not a loop | 1.4% |
| A slot of the placement series is appended without the general encoder | 0.9% |
| The last three together | 1.6%; 1.9% with typical hardware |

## What failed

**Members in batches, again.** The members of a stripe were summed in its cache entry, and committed to the ACK, the sequence set and the placement check in one step:
one mask, and one hash for each run of consecutive members. A flag in the connection and a callback ended the batches before anything could read them. The digests of eight
scenarios were equal. The loop fell from 1,156 to 896 instructions, but beginning and ending the batches took 210, since the ends of the intervals cut a stripe into 1.46 parts.
**The NIC stage took 1.8% longer, and 5.9% with typical hardware.** The [fifth pass](engine-speed-fifth-pass.md) had the same result with another design.

| Other attempt | Time of the NIC stage |
| --- | --- |
| `ReceiverHalf` in the order of the turns. Bounded by mapping all writes onto 32 records | 0.996, 1.004 |
| Prefetching the neighbours of the latest connection, instead of looking each one up | 1.02 |
| Loading headers, connections and halves into L1 just before a NIC runs | 1.01 to 1.02; headers alone 1.004 |
| Prefetching the recorder's lines a second time | 1.00 |
| 64 or 256 cached stripes instead of 128 | 1.00 |
| An ACK's dispatch inlined into the loop | 0.996, 0.999 |
| No branch on a stripe's ECN marks; none on its lateness or its rate limit | 1.00; 0.998 |

## The wrong guesses

- **A member needs 80 instructions.** That count left out what is checked for each packet: the path timers, retired ports, the recorder's slot and the clock offset. It takes 120.
  Merging those checks into one limit costs as much as it saves, because only two members lie between two events that can move the limit.
- **Batches failed earlier for their bookkeeping.** A leaner one failed too. Ending a batch has a loop whose length cannot be predicted.
- **The placement check's table costs a page a stripe.** It has five pages, and its misses are hidden.

## What stands in the way

A stripe brings about 4.5 events in a random order: 1.5 first members, its last member, an ACK and a send timer. Each costs a mispredicted branch, and the one that was removed
above was worth 1.1% of the NIC stage. Opening and closing a stripe take about 1,100 instructions of straight code, which are the protocol's: shares, grants, port weights and the ACK's fields.
Without the sampled evidence of arrivals the NIC stage would take 0.98; that is the largest part left that is not the protocol's or the placement check's.
