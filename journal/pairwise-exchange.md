# Ordering a pairwise exchange

## Problem

An all-to-all with a `window` took 1.5 to 2.4 times its ideal time with no fault. Two members that share a receiver finish together, so they share the next one too, and others catch up with them.
[An ideal transport with equal shares does the same](pairwise-drift-verdict.md).

Three cases on typical hardware with 20 us of jitter, seed 1: 64 ranks with 1 MB and a window of 1, 32 with 3 MB and 2, and 64 with 1 MB and 4. Times are the mean step in us.

| Design | Window 1 | 2 | 4 |
| --- | ---: | ---: | ---: |
| Ideal time | 1,317 | 969 | 665 |
| Shares | 3,105 | 1,468 | 1,055 |
| One write at a time, with no grants | 12,051 | 4,672 | 2,161 |
| ... and the ACK tells a sender its wait in a virtual FIFO queue, by which it delays its next writes | 1,988 | 2,472 | 1,420 |
| A request at the post and a slot in reply; the receiver answers in the order of arrival | 3,034 | 2,017 | 1,321 |
| ... in the order of the rounds, waiting for a missing one | 1,936 | 1,113 | 833 |
| ... and half a buffer may go before the reply | 2,654 | 1,084 | 806 |
| Requests a window ahead of the post (chosen) | 1,813 | 1,005 | 710 |

## Why a hint

- **Reacting is too late.** With full ports, one late member delays all. Feedback moves that delay by one member in a round trip, and each of them first sends a round trip into a busy receiver. Without jitter the
  FIFO design took 1.02 and 1.04 of ideal for windows 2 and 4; 20 us of jitter made it slower than sharing.
- **The receiver must wait for a sender of which it has not heard.** That needs the round, which no packet order reveals.
- **Order is wrong for unequal sizes.** On 30 exchanges with skew or sizes 2 to 32 times apart, the FIFO design took 1.22 of the time of sharing, at worst 2.3, and sharing is at 1.18 of ideal there. Only the caller knows all sizes.
  With slots, 40 exchanges with sizes up to twofold apart took 0.54 to 1.07, so they have the hint.

A list of the members would let the receiver invite each sender without a request. It does not fit `spray_write`, whose size is fixed; a round fits its flags. The lookahead replaces the list:
a reply names the replier's destination w rounds on, which in a shift is the requester's too. Another schedule only mispredicts, and requests at the post.

## Each part by itself

| Removed | Effect |
| --- | --- |
| The lookahead | 2,641, 1,117 and 836 us |
| The time in the reply, leaving a bare clear-to-send | 1,818, 1,119 and 802 |
| No slots for writes below half a buffer | 60 random equal exchanges: 0.920 of the time of sharing instead of 0.894, at worst 1.62 instead of 1.04 |
| No hint for groups of up to four windows | Of 50 random exchanges 3 were over 5% slower, at worst 1.20, instead of none: the first slot costs a round trip. The mean gain is the same |
| Refusals beside other traffic | 40 mixes took 1.04 of the time of sharing, at worst 2.4 |
| The repeat of round 1's request | A host that was paused at the start stalled all until the timeout: 1.5 times the step |

## Wrong guesses

- **More overlap between slots is free while it fits the buffer.** With 0.3 D and a lead of 1.3 round trips, a few trims made one member late, and it stayed a front of collisions: 811 us for window 4. With 0.15 D, 711.
- **A trimmed sender with a slot should not get a share.** It changed nothing in the three cases, and a degraded receiver took 4% longer.
- **Rounds that start in the first round trip need no slot.** No measurable gain, so only round 1 goes without.
- **A shared entry in the `ShareTable` makes the order work beside other traffic.** Every round then takes as long as its slowest pair.
- **Oversubscribed leaves gain too.** 0.918 against 0.920 in a survey in which 15% had them, so they keep their shares.
