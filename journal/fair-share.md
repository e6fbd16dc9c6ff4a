# The fair share

Superseded: both ends now use one rule for shares ([scheduling.md](scheduling.md)), and receivers grant rates ([rate-grants.md](rate-grants.md)).

## Problem

A connection's fair share was the receiver's rate over its sender count, times the connection's weight over the mean of its NIC. An incast of short
writes was known to take up to 3.8 of ideal. `bench/transport/survey_traffic.py`, written to measure that, found far worse: an incast beside a ring took 12.8, and on later seeds 40.
The incast is a hundredth of each sender's backlog, so each took a fiftieth of its share. No sender can know better; only the receiver sees all the backlogs.

## Decision: the receiver divides its rate by backlog

Packets carry the backlog, and ACKs the share. The header had no room, so the write size gave up 16 of its 64 bits, and the hold time became a 16-bit floating-point
number. Pacing counts bytes instead of packets.

Geometric mean and worst slowdown on seeds 1 to 500 of the survey, and mean and worst of one step of `moe.toml` on 12 seeds. Each row includes those above it.

| Design | Survey | `moe.toml` |
| --- | --- | --- |
| Sender count and relative weight | 1.138, 12.84 | 1.046, 1.057 |
| Share by the backlog at the latest post; pacing in bytes | 1.045, 1.81 | 1.256 on two seeds |
| Additive increase from the connection's share of its own NIC | 1.045, 1.81 | 1.065, 1.116 |
| First window from that share too | | 1.061, 1.112 |
| A trim before the last hop lifts the cap at the fair share | | 1.043, 1.058 |
| First window ignores the packets in flight | 1.045, 1.81 | 1.040, 1.058 |
| An overload is foreseen from the two shares, with any number of planes; queries carry the backlog | 1.042, 1.32 | 1.040, 1.065 |
| Share by the bytes that are left (below) | 1.036, 1.31 | 1.040, 1.059 |

The last row also has the first version of the entropy label balancer, which explains about 0.002. The rule for a foreseen overload lost its thresholds on the peer count and the relative weight.

## Wrong guesses about `moe.toml`

Its bottleneck is a leaf, and shares that sum to 1 at each receiver give a cold receiver as much as a hot one. None of these closed the gap from 1.065:

| Tried | Mean |
| --- | ---: |
| Increase from the share of the NIC's current backlog, not the posted one | 1.132 |
| The increase's limit at 4, or 64, times the fair share's | 1.111, 1.067 |
| Not following the fair share while far below it | 1.075 |
| A lower floor | No change |
| An increase that grows with the square of the receiver's load | 1.068 to 1.079 |

A trace of the last write showed the cause. After one overload a window could not exceed the fair share, and with two full queues on the path that window is a tenth too small for the hottest receiver.

## The backlog at the post, or what is left

The main job's last writes go to the NICs behind its failed leaf, which end with an incast. A copy with 16,384 NICs and a quarter of the sizes had the same excess over ideal, 66 us, and runs in 20 s.
Those receivers were busy until 12 us after the ideal time. The rest was a tail of senders that had 13 packets left when the others had 5.

| Design | The copy's excess, us | 64 KiB incast, us | Misses of P3 in 282 all-to-alls |
| --- | ---: | ---: | ---: |
| Backlog at the post | 85 | 361 | 32 |
| Bytes left | 191 | 375 | 44 |
| ... plus 3 packets each | 76 | | |
| ... plus 8, and a first window at the fair share | 65 | 360 | |
| ... and a foreseen overload does not reset a window that was about to grow (a bug) | 54 | 360 | |
| ... and the addition takes nothing from any share | 47 | 382 | |
| ... at most about a fifth | 46 | 359 | 44 |
| Four windows over all senders, instead of 8 packets each (chosen) | 49 | 361 | 27 |

With bytes left alone, a sender with one packet waited for longer than the incast lasted, and got no ACK that could correct it. With few senders the fault was another: the one that is late because its own NIC is slow
claimed most of the rate, and the others were held below theirs.

Foreseeing an overload at 1.25 times the share bound the ring of a healthy step, and more than tripled its repeats. That threshold now applies once a fifth of the weight has finished, and 2 before. One threshold of 1.5 gave 32 misses against 29;
none before gave a worst slowdown of 1.44 against 1.31.

## A turn that was a round away

The copy's last four receivers were then one host's. Its ring peer was also in its all-to-all group, so the ring write joined a light connection whose next turn was 150 us away. A post that doubles a weight now moves the turn
forward. Together with a first window of at least four packets, that took the copy from 55 to 37 us. The latter also took one survey seed from 1.76 to 1.02: a window of a twentieth of a packet gets no feedback to grow on.

## A slow plane in an incast

The receiver ignored the trims of single paced packets when it compared its planes, since they differ by chance. With a plane at a fifth of its rate, the windows then shrank until that plane kept up, and
the others idled: 2.7 of ideal. Such trims now count if the plane's excess is too large for chance. On 200 incasts with a slow port or plane, and 300 healthy ones:

| Least excess that counts | Slow: geometric mean, worst | Healthy | 64 KiB incast, us |
| --- | --- | ---: | ---: |
| None counts | 1.121, 4.35 | 1.048 | 360 |
| 0.4 (chosen) | 1.067, 1.46 | 1.050 | 360 |
| 0.25 | 1.065, 1.46 | 1.050 | 365 |
| 0.15 | 1.065, 1.46 | 1.049 | 366 |

On 200 new seeds it gives 1.064 and 1.43, against 1.182 and 5.59 before any change on this page.

Counting those trims also let the first burst of an incast look like a slow plane to the rule for late members. One receiver of the copy then used six planes for 150 us: an excess of 52 us. That rule now skips such periods.

## Wrong guess: the step time covers the costs

An independent check timed the short writes of an incast of 8 x 64 MiB and 8 x 2 MiB, and then crashed the long ones' host. Their last placement, in us:

| Design | Healthy | After the crash, without trimming | Survey, without one-peer traffic |
| --- | ---: | ---: | ---: |
| Equal shares (commit b87fc39) | 343 | 295 | |
| A floor of 1/16 of the equal share; senders expire after the timeout | 4,212 | 2,680 | 1.039 |
| ... after four rounds and two loss deadlines | 4,212 | 470 | 1.039 |
| A fifth of the rate is shared equally | 1,544 | 387 | 1.039 |
| 3/8 (chosen) | 912 | 335 | 1.039 |
| 3/8, with shares that sum to 1 | 907 | 336 | 1.040 |

3/8 keeps every flow within P4's factor of 3. With all changes the copy's excess is 43 us, and the main job's 48 us (1.008, from 1.011).
On 1,000 new survey seeds the geometric mean went from 1.132 to 1.035, and the worst from 13.8 to 1.32.

## Shares that their senders cannot use

After a leaf of a two-plane fabric failed, a receiver's senders behind it had the largest backlogs and half the rate. The others foresaw an overload near their end,
and kept to their small shares while the receiver ran at half its rate: a window at 0.72 of P3's capacity. Foreseeing an overload only at a receiver with marks fixed that, but delayed
every incast's first cut (the survey's incasts: 1.042 to 1.046, one from 1.03 to 1.16). Without marks, a sender now compares itself with the equal share if that is larger.

Pacing a foreseen overload at no more than the fair rate, however short the queues, did not help: 33 misses of P3 in 866 all-to-alls against 30.

## Still weak

- The factors (four windows, a fifth, 1.25 and 2, an increase of 3, an excess of 0.4) are measured, not derived.
- A short, skewed all-to-all without trimming can be slower than before: 1.17 to 1.37, and 1.21 to 1.48. In the first, the windows close at the fair share from the start,
  the spine queues fill, and the last packets wait for their losses to be detected.
- Without trimming, an incast of writes below one packet takes up to 1.6 of ideal. Its ports deliver nothing for 70 us, probably because of queries: the run has ten control packets for each data packet.
