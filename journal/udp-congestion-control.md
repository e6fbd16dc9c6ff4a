# Congestion control and loss detection on a host network

## Problem

The first UDP driver used the fabric's window and loss deadline, with constants from the socket
buffer. On loopback that looked perfect: no retransmission. Loopback has no bottleneck, so it proves
nothing. The kernel here has no netem, so a throwaway TUN bridge between two namespaces supplied rate,
delay, a tail-drop queue, loss, reordering (by 10 ms) and duplication. TCP (BBR) ran over the same
bridge. 1 MiB writes, 2 s, one run each; MiB/s, and retransmissions per data packet:

| Path (one-way delay, rate, queue) | Fabric's window | `HostWindow` | TCP in the second run |
| --- | --- | --- | --- |
| 0.25 ms, 500 Mbit/s, 500 kB | 37.5, 0.45 | 52.6, 0.004 | 57.5 |
| ... 2% loss | 29.0, 0.56 | 55.1, 0.022 | 57.3 |
| ... 2% loss, 5% reordered, 2% duplicated | 40.1, 0.38 | 52.8, 0.022 | 53.7 |
| ... 10% loss | | 24.6, 0.12 | 52.0 |
| ... 25% reordered | | 45.6, 0.12 | 27.1 |
| 0.25 ms, 500 Mbit/s, 50 kB | 22.4, 1.52 | 54.8, 0.084 | 49.8 |
| 10 ms, 200 Mbit/s, 500 kB, 1% loss | 6.5, 2.19 | 20.3, 0.013 | 20.9 |
| 0.05 ms, 2 Gbit/s, 5 MB | | 219.6, 0 | 217.3 |

The headers allow 55.3 MiB/s at 500 Mbit/s. The window and the loss rule below went in together, so
the table does not separate them.

## The window

The fabric's window starts at line rate and adds a share of the known fair window in each round trip.
A host knows neither: from the nominal 8 x 100 Gbit/s it began at 16 MB and added thousands of packets
a round. Better constants cannot span 100 Mbit/s to 50 Gbit/s, so a host has its own class. It judges
a round by its shortest delay, because a mean follows the scheduler and reordering.

- **Loss.** Ignoring it leaves a buffer that is shallower than the target delay overflowing for ever.
  Reacting to all of it lets one gray link collapse the window. The threshold is 6%. Its price is in
  the table: 8% retransmissions at a shallow buffer, and half of TCP's rate at 10% random loss.
- **Target delay.** 0.5 ms cut the shallow buffer's retransmissions from 8.7% to 0.5%, and raised those
  under reordering from 2.5% to 7.9%. The guess that less data in flight would be faster on loopback,
  for the cache, did not show above the noise (five alternating runs of 0.5, 1 and 2 ms: medians of
  1,780, 1,381 and 1,710 MiB/s). It stays at 2 ms, which wake-ups of virtual machines do not reach.
- **Incast.** 128 first windows overflow the receiver's sockets, so the sender count in each ACK caps
  the window at its share of them.

## Loss needs a report

The fabric declares a loss at a deadline, since its queues are bounded. A host's delay is not: any
pause over 20 ms made the whole window lost. Now an expired timer only sends a query, and the reply
decides. Ten 100 ms stops of each process during a transfer cost 146 retransmissions in 210,861
packets; in virtual time a 3 s pause costs none.

**The first version of this rule could livelock.** An expiry marked the peer silent if it had not
answered for a fixed 20 ms, and silence suppresses queries. Once a long round trip had stretched the
timers past 20 ms, every expiry found the last probe reply too old and suppressed its own query. Every
two-process test passed, and so did a randomized test with delay, loss and outages. A 128-to-1 incast
on a busy machine found it: 143 of 512 writes timed out after 40 s. The query now goes first, and silence
begins after two of the current timer periods.
`HostNetworkTest.RepairsLossAfterPauseHasLengthenedTimers` fails without the fix.

Capping round-trip samples at the base plus 20 ms, so that a pause would not stretch later timers, was
wrong twice. The first sample can be the pause itself, and in the overloaded incast the cap raised
control packets from about 310,000 to 1,180,000. The cap is a sixteenth of the timeout.

## Small writes under loss

1 KiB writes reached a fifth of TCP's rate between real machines at 2% loss. On veth pairs they are 8 times
*faster* than TCP, so the cause is the round trip. A TUN bridge with 1.1 ms each way reproduces it: a loss
was declared 8 ms, 3.6 round trips, after the packet left, and all 512 outstanding writes wait for it.
MiB/s, three alternating runs of 2 s on a busy machine; TCP had 130 to 179 at 1 KiB:

| Rule | 1 KiB | Repeats | Sender's control packets | 1 MiB |
| --- | --- | --- | --- | --- |
| A second query after the nominal round trip | 35, 38, 44 | 2.1% | 17 to 46% | 204, 217, 234 |
| After the measured one (kept) | 40, 40, 48 | 2.1% | 9 to 22% | 215, 225, 229 |
| No query once a later packet is acknowledged | 59, 60, 71 | 4.2% | 1 to 4% | 271, 280, 283 |

The nominal round trip is a fraction of a millisecond, so every loss was queried twice and the second
reply restarted its timer. The last rule was a throwaway patch, without a congestion response. It cannot
tell a lost ACK from lost data, so it doubles the repeats, and would bring 3% loss to the window's
threshold of 6%; it also repeated up to 536 packets without any loss. It needs ACKs that list other
stripes' gaps.

Most of the gap is not loss detection. TCP has 4 MiB outstanding and `spray perf` 512 KiB. With
`--depth 4096` the old rule gave 46, 75 and 78 against 22, 28 and 32 in the same series, and 65, 87 and 87
without loss, where the bridge limits it because each write has its own ACK.

Control packets now [share datagrams](udp-data-path.md#without-segmentation-offload). On the same bridge, three
alternating runs; TCP had 106 to 178:

| 1 KiB writes | Before | After |
| --- | --- | --- |
| 512 outstanding, no loss | 49, 101, 101 | 137, 139, 143 |
| 4,096 outstanding, no loss | 94, 95, 97 | 124, 139, 149 |
| 512 outstanding, 2% loss | 30, 39, 41 | 38, 38, 40 |
| 4,096 outstanding, 2% loss | 79, 89, 98 | 109, 110, 115 |

With 512 outstanding, every window has about ten losses, and ordered completions hold it for their repair. Even a
loss that was known at once would take a second round trip, which bounds the rate at 113 MiB/s. One more rule was
tried and dropped: query a stripe as soon as a later one has arrived, instead of after the peak round trip. It gave 43, 49
and 51 against 41, 46 and 47, which is within the noise: the verdict on the reply still waits for that peak.

## Still weak

Each overdue stripe has its own queries. With 128 senders starved on 8 busy cores, that is about 0.8
control packets per data packet, and 80 to 100 MiB/s in all. One query for each connection, until its
reply shows that the receiver has caught up, is the next thing to try.
