# Stripe trains, and the rest of the per-stripe path

**Problem.** The main job should take 0.45 of 0.3.0's time, within 22 GiB, with every packet on every hop. A stripe of 8 packets took 12,100
instructions, of which the sorts, the switch ports and the exchange had 3,750. **Both targets are missed, and the one large gain is off by default**; see [the result](#the-result).

## How it was measured

Instructions and simulated misses are callgrind's, with AVX2, for six windows of the main job with 256 or 512 hosts and a dead spine. Times are CPU time
for 40 to 90 windows, with the programs taking turns on one core of a loaded Zen 5. They are single comparisons, and differences under 3% are noise.
Step times are of the whole job with 512 hosts, one link fault of each kind, and seed 1.

## How long a train may be

A larger MTU is a train without any code, so it was tried first. It predicted the lengths 2 and 4 to within 0.1%.

| Length | Slowdown with that MTU | With trains | Trimmed at the uplinks, spines, downlinks (thousands) | P3 |
| --- | --- | --- | --- | --- |
| 1 | 1.007 | 1.007 | 32, 677, 39 | Held |
| 2 | 1.008 | 1.007 | 1,511 in all | Held |
| 3 | 1.014 | 1.009 | 105, 1,173, 482 | Inconclusive |
| 4 | 1.026 | 1.026 | 480, 2,335, 2,615 | Inconclusive |
| 4, without jitter | | 1.017 | 162, 2,754, 98 | Inconclusive |

The senders start up to 20 us apart, so a receiver's queue is a random walk whose deviation grows with the square root of the length. A buffer of 31 packets
holds that of length 2. Each trim then costs its NIC a slot. The spines overflow too, so senders in step would not make 4 free.
Length 2 doubles the trims, and the ACKs that it saves pay for them: all-to-all.toml went from 1.0089 to 1.0067, and random-placement.toml from 1.009 to 1.005, on two new seeds.

## Why they are off

The first default was one stripe for each 15 packets of buffer. It passed the promise tests and kept the main job's step time, but a wider comparison with length 1 did not hold:

| Case | Length 1 | That default |
| --- | --- | --- |
| An all-to-all beside a dead leaf, in the slow failover tests | P3 held | Pace 76% |
| Main job, 512 hosts, typical hardware, three seeds | Held | Two inconclusive; recoveries of 207 and 211 us |
| Healthy all-to-all.toml at 400 Gbit/s; with 3 us links | 1.016; 1.013 | 1.031; 1.018 |
| step.toml; with a 256 KiB buffer, hence length 4 | 1.020 to 1.021; the same | 1.022 to 1.024; 1.026 to 1.038 |

The slowest write comes first, so the length is 1 unless a scenario sets it. Why a receiver's pace dips was not found; a turn's burst is twice as large a part of a 20 us window.

## The design

| Option | Why or why not |
| --- | --- |
| One header, record and ACK, with masks of 32 bits | A prototype took 0.68 of the time at length 2, with fragment delivery and no selective repair. It changes the wire format, the fabric's packet, the exchange's codec, the suspects' logs and every rule of loss recovery. Estimated at 6 to 9% below the choice. Not built |
| Ordinary stripes whose ACKs the receiver holds and merges | Needs a timer, and the hold looks like a late member |
| **Ordinary stripes; all but the last omit their ACK if they arrive whole and in order** | One header bit and no state at the receiver. The next ACK's cumulative sequence does the rest, and anything irregular is reported as before |

Three rules came from failures:

- **Eight turns for each write and each spine.** Without that, five-bad-links.toml went from 1.107 to 1.155.
- **Eight ports.** With one port, a failover test fell to 0.51 of the capacity. Two and four ports were not tried.
- **No change of the length during a round.** Single stripes for one cycle of the spines after each detour failed two failover tests, at 0.84, on a fabric of four spines.

An earlier trial of four stripes a turn had taken 1.85 times as long. Probably the grant's credit was the cause: it covered one stripe, so the rest of a turn left in short ones. It now covers a turn.

## Each change by itself

| Change | Instructions a stripe | Time | |
| --- | --- | --- | --- |
| None | 12,100 | 1 | |
| Trains of 2 | 10,130 | 0.87 | `transport.train_length = 2` |
| ... with `CheckedStripeCache`, the first member on the short path, and one update of the share for a train | 9,590 | 0.82 | Kept |
| A packet's fields assembled once for a stripe; the first member in a function of its own | 9,470 | No gain | Kept |
| The same with trains of 4 | | 0.77 | `transport.train_length = 4` |
| Members staged in the pending ACK by a loop without calls, and committed in bulk; results unchanged | 9,550 | 7% slower | Dropped |
| Prefetching a train's earlier record, and half as many turns | | 0.99 to 1.01 | Dropped |
| Profile-guided build; x86-64-v3. Both on trains alone | | About 5%; 2% | Not default |

**Staging** took a member from 184 instructions to about 75. But a stripe leaves that loop 3.6 times: at its first and last member, and for timers and ACKs.
With the scans that keep the result exact, that cost as many instructions, and 12 more mispredicted branches a stripe. Events cost time, not members.

**No separate path for a healthy connection.** The code that nearly every train runs would fill 543 cache lines if it had no gaps, against 512 in the cache. Its 199 branches around cold code
are in 40 files, at most five on a line. Marking them could gain at most what the profile-guided build does.

## Memory

| Change | Bytes a connection | Time | |
| --- | --- | --- | --- |
| The scheduler's heap is freed after the first round | 16 less, by its capacity | | Kept |
| A connection with nothing in flight and no symptom is packed into 48 bytes, and unpacked into a pool for its turn | With the above, 47 to 52 less: 3.0 GiB | 4 to 6% slower | Dropped |

The second is the commit "Pack the connections that wait for their turn", which the next one reverts. It gave the same packet counts, and has not run the tests. Packing and unpacking take 330
instructions a train, and an ACK has one more dependent miss. It would not have reached 22 GiB, and time is the scarcer resource. It would suit a job that does not fit otherwise.
A side pool for only the fault state leaves 80 bytes, not 64: with a dead spine every peer advertises a link, so that is no rare state.

## The result

| Program | Against | Time |
| --- | --- | --- |
| Default, 256 hosts, three comparisons in turns | 3826fe29 | 1.03 each |
| Length 2, the same | 3826fe29 | 0.86 each |
| Length 2, 2,048 hosts on 32 threads of a Zen 3: 38.2, 32.5 and 32.5 s | 0.3.0, alternately: 46.0, 40.8 and 36.7 s | 0.80 to 0.88 |
| The same with typical hardware: 43.7, 40.0 and 39.0 s | 54.5, 45.4 and 41.5 s | 0.80 to 0.94 |

These programs also have tail parity, shared link health and pods. The default takes 11,830 instructions a stripe, but misses the instruction cache 272 times, not 207.
`CheckedStripeCache` was not timed alone without trains. With 2,048 hosts the peak memory was 5.4 GiB against 5.5, and 6.2 against 5.8 with typical hardware. Nothing ran at full size.

Of the 9,500 instructions at length 2, the fabric and the exchange have 3,400, receiving 2,700, sending and the NIC's ports 1,900, ACKs 600 and the prefetcher 600.
The steps that remain all change the model or the format:

- One header and one pending ACK for a train: 6 to 9%, estimated.
- A NIC that holds a stripe's members until the last one or a timeout, and passes them in one call: about 10%, estimated. Placement times would move by up to the ACK delay.
- One run of each NIC a window: 13% in a prototype with trains. It delays the packets inside a leaf.

## The wrong guesses

- **An equal step time and passing promise tests make trains safe.** The verdict on P3 and the slow tests are stricter, and should have run before the default changed.
- **Trains of 4 halve the cost of the transport again.** Each stripe still opens and closes a pending ACK and has a record, and a NIC's run loads the same state. They gave 6%.
- **A member's 250 instructions could be 85 with a cursor.** They are 184. [An earlier pass](profile-guided-build.md) had found the same.
