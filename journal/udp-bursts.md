# One plane for each burst on UDP

## Problem and roofline

MPI all-to-all ran at 0.4 to 0.7 of `tcp;ofi_rxm`. One thread on loopback, which checksums, sends, receives, verifies and copies; ns for each 1,392-byte payload:

| Packets in a send | Checksum | `sendmsg` | `recv` | Verify and place | Sum |
| --- | --- | --- | --- | --- | --- |
| 1 | 216 | 4,616 | 816 | 134 | 5,782 |
| 6 | 81 | 908 | 170 | 103 | 1,262 |
| 44 | 64 | 213 | 60 | 91 | 428 |
| 44, memory outside the cache | 134 | 218 | 61 | 163 | 576 |

The number of sends matters, and not the copies or checksums that had been blamed. A stripe over eight planes made a 64 KiB write eight sends of six packets.

## Options

| Option | Result |
| --- | --- |
| Merge the planes that share an address | No help with real planes, and the path health of one address is lost. Not built |
| Stripes of one packet | Eight times the ACKs. Not built |
| **The driver puts whole stripes on one plane, and tells the transport which** | Kept. The receiver no longer aligns or sorts its planes |
| Copy a send into one buffer, in place of 88 vectors | 259 against 277 ns in the program above. Not worth a copy at large MTUs |
| AVX-512 for XXH3 | Kept: 38 against 64 ns, in a run whose system calls were also 15% faster |

4 ranks on a busy machine, single runs, us. The bursts, scheduler turns of a burst, and receiving while the helpers send went in together. With one
send thread, which excludes the last, the all-to-all took 292, 3,880 and 60,271.

| | Before | After | TCP |
| --- | --- | --- | --- |
| All-to-all of 64 KiB, 1 and 16 MiB | 713, 4,565, 74,504 | 396, 3,003, 37,745 | 292, 3,521, 59,518 |
| The same with 1% loss | 3,758, 26,573, 237,181 | 1,622, 18,200, 155,243 | 30,091, 39,103, 556,381 |
| All-reduce of 64 KiB, 1 and 8 MiB | 609, 2,187, 15,133 | 267, 1,812, 11,522 | 287, 1,231, 19,801 |

## Slow links

Four shaped links; MiB/s, and retransmissions for each data packet. The first and last rows are medians of three runs.

| | 250 Mbit/s, 1 MB queue | 50 kB queue | 25 Mbit/s |
| --- | --- | --- | --- |
| Stripes over all planes | 105, 0 | 103, 0.06 | 10.9, 0 |
| Bursts of 128 KB | 93, 0 | **35**, 0.12 | 9.8, 0.09 |
| + bursts sized by the rate, and short after a cut | 104, 0.02 | 96, 0.21 | 10.6, 0.09 |
| + growth bounded by the delivery rate, and the queries below | 99, 0 | 98, 0.07 | 9.8, 0 |

So bursts cost 5 to 10% on slow links. A trace showed why the bound is needed: whenever the queue emptied once, the round's shortest delay doubled the window, up to 17 times its right size.
Ignoring the losses of packets sent before a cut was wrong: deliveries are reported sooner than losses, and one shallow link then had 0.25 retransmissions in place of 0.15.

## Loss

Members now arrive in order, so a gap is a loss. A query on the stripe's own route cannot overtake it, so it can be early. With 1% loss, a 64 KiB all-reduce took
3,980 us before, 1,391 to 2,394 with the gap rule, and 903 with those queries and an ACK delay of 50 us in place of 200. The 99th percentile of 64-byte latency at 2% loss fell from 655 to 156 us.

- Taking any partial ACK for a loss is wrong on a slow link, where members are further apart than the ACK delay.
- The skew between a stripe's ACKs measured pauses of the hosts, and made a reorder window of 1 to 3 ms. Only duplicates widen it now: a 1 MiB all-reduce fell from 20 to 11 ms.
- A stripe that is declared lost gives no sample, so a plane with 2 ms more delay had every packet repeated. Duplicates now raise the peak round trip too. They stop its decay for 80 ms, since
  one window can hold more samples than the decay's 256.

## A fault on the way

Bursts were kept in a `std::vector`, and each had a `std::deque` into which its datagrams pointed. That deque's move may throw, so the growing vector copied it. One sender then got another's ACKs, with valid
checksums, and a write succeeded with 700 KB missing. Every test passed; the byte check of `udp_incast` found it in one of 36 runs. It was there from 9e3c358 to 90e2992, in no release.
`BatchTest.EachOfManyPeersGetsItsOwnControlPackets` fails without the fix.
