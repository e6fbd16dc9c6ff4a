# The last losses of a step

## Problem

Among 120 random variations of `step.toml`, the worst took 1.27 of ideal, with one leaf that dropped 10%. The trace of its last write showed two faults:

- The stripe's ACK was lost, so the whole stripe was repeated, three times. Member m always takes the m-th plane, so the one missing packet met the lossy leaf every time.
- The repeats were 32 us apart, although the queues had drained and a round trip took 9 us. The longest recent round trip decays over 256 samples, and only a few were left.

## Options

Mean and worst slowdown of 200 such scenarios with lossy links, leaves, spines and planes:

| Change | Mean | Worst |
| --- | ---: | ---: |
| None | 1.045 | 1.38 |
| A repeat avoids the plane of its first packet | 1.041 | 1.19 |
| ... and an idle NIC sends each repeat twice | 1.038 | 1.19 |
| ... or, instead, its peaks decay by half over the stripes in flight | 1.039 | 1.19 |
| All three | 1.037 | 1.18 |
| The first and third, only once the NIC has sent all its data (chosen) | 1.040 | 1.28 |

On a busy NIC the first change splits stripes and puts the ports out of step: the worst of eight seeds of `step.toml` rose from 1.017 to 1.031. The 1.28 is a
step of 110 us with a whole plane at 10% loss a link; the next is 1.17. Sending twice needs a third state of a stripe, for little gain.

The fast decay first applied on healthy fabrics too. There, 4 of 218 trimming fabrics of the traffic survey then had over 0.01% spurious repeats, against none, and 9 of 82
without trimming against 6. It now needs trimming and evidence of a fault.

## Wrong guess: delay can replace trims

Without trimming, a skewed all-to-all waits for its last drops to be detected, so a window should yield before the queue overflows. Counting the delay above 0.7 of a
buffer as trims took that one run from 1.42 to 1.28, but the traffic survey's fabrics without trimming from 1.032 to 1.034; with three times the gain, 1.23 and 1.061. It is not used.

## Spurious repeats without trimming

The 6 fabrics above exceed 0.01% because a drop at a full queue is sometimes blamed on a path, after which the NIC repeats its overdue stripes at once. Ignoring that evidence
removed them in two short incasts, one of which then took 1.30 of ideal instead of 1.19, and only halved them in a skewed all-to-all. The slowest write comes first, so the rule stays.
