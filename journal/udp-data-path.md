# The UDP data path and its threads

## Roofline

A 25-line program that sends 64 KB offloaded messages on loopback, and copies them once more on
receipt, is bound by the sender's `sendmsg` (97% busy): allocating, zeroing and filling pages, then
running the receive path. It gave 2,200 to 3,900 MiB/s with 1,392-byte segments and 2,300 to 5,700
with 16,256-byte ones, with no trend from 8,096 to 65,000. Core placement matters more than size.

## Steps

First version against the last, alternately on an idle machine; MiB/s, three runs each:

| MTU, write | First | Last |
| --- | --- | --- |
| 1,392, 1 MiB | 900, 986, 989 | 1,785, 1,955, 2,069 |
| 1,392, 4 KiB | 497, 524, 587 | 1,345, 1,424, 1,485 |
| 1,392, 64 B | 28, 29, 30 | 57, 59, 66 |
| 16,256, 1 MiB | 1,275, 1,568, 1,652 | 2,619, 2,947, 3,021 |
| 32,640, 1 MiB | 1,733, 1,900, 2,200 | 2,444, 2,476, 4,183 |
| 65,000, 1 MiB | 2,101, 2,332, 2,345 | 2,003, 2,361, 2,613 |

Larger packets stop paying at about 16 KB, and would leave a default socket buffer three packets a
plane, so that is the largest default. The steps themselves were measured on a busy machine:

| Step | Gain |
| --- | --- |
| Together, not separated: one label for each batch (a random label for each stripe split a batch over four sockets); AVX2 checksum; a progress thread that spins; one offloaded message from each plane in turn | 661 and 795 to 1,300 and 1,172 at MTU 1,392 |
| Sort a batch by size, since each write's short last packet ended an offloaded message | 4 KiB: 394, 375, 462 to 615, 889, 1,138 |
| Keep the progress thread in standby during a long post | Default MTU: median 1,268 to 1,690. None at 1,392 |
| Do not hold a write that repeats the previous one | `fi_rma_bw` 1 KiB: 58 to 114 MB/s; 4 KiB: 136 to 195; **1 MiB: 2,168 down to 1,690** |

The last step also pipelines over a real round trip, which is why it stays. Debian has XXH3's own
dispatcher only in the shared library, hence the two files. A profile blamed `decode_packet` for 8%;
the samples sit on one load that seems to wait for the previous packet's stores, so the cost is the
placement's cache misses.

## Who runs the driver

Manual progress fails a sender whose peer is merely computing. A progress thread alone puts two
wake-ups into every message. So a polling application runs the driver itself, and the thread takes
over within 0.5 ms of its last call.

Spinning with `sched_yield` is right on idle cores and terrible beside a busy process, which keeps the
whole time slice: 1,963 us for 64 bytes. The first guess, to stop spinning after four long idle
periods, changed nothing in a 128-to-1 incast (55, 61, 62 against 48, 74, 45 MiB/s). Stopping for 50 ms
after one slow yield gives 46 us, and 81, 91, 104 against 38, 60, 73. It costs about 4 us of median
latency on a loaded machine.

## Without segmentation offload

The lead over libfabric's rxd was only 1.5 times. The first profile had concluded that one thread could not gain the
missing third, because 75% of the sender was in `sendmmsg`. That was wrong: a part of that time, and the time in which
neither of its threads ran, were the driver's own doing. 1 MiB writes on veth pairs, MiB/s; each row adds to the one above.
Nine alternating runs on a busy machine, in which rxd had 183 (176 to 238):

| Step | Evidence | Median (range) |
| --- | --- | --- |
| Before | | 320 (243-376) |
| Control packets to one peer share a datagram | 12% of the sender was `recvmmsg` for ACKs, one in each datagram; now 2% | 337 (290-402) |
| `poll` in place of epoll | 6% was under `sock_def_readable`: epoll's callback runs for every datagram, also while nobody waits | 375 (333-428) |
| The progress thread stays in standby during a post, and while the application waits for the lock | A batch takes 1.3 ms without offload and the standby lasted 0.5 ms, so the threads took turns, with two wake-ups for each write | 444 (370-586) |

Marking only the wait for the lock as polling changed nothing (333 against 343); counters on both threads then showed
that the hand-over began in the post. All three steps together, medians of five alternating runs:

| Case | Before | After |
| --- | --- | --- |
| 1 KiB, no offload | 172 | 331 |
| 1 MiB, no offload, 2% loss | 211 | 361 |
| 1 MiB, offload | 1,235 | 1,699 |
| 1 KiB, offload | 804 | 932 |
| 64 B, offload | 72 | 66; the ranges overlap |
| 64 B latency on loopback, us | 14.7 | 14.8 |

Small data packets could share a datagram too. One lost datagram would then be several losses in a row on one plane, which
retires it.

## Not built

- Sending the ACK after the application's reply would take a datagram off the latency path. An
  application that does not reply would delay its sender's completion, and one that exits would fail it.
- A sending thread for each plane could pass the single-core limit. Without offload, 86% of the sender is
  now in `sendmmsg`, and 51% in the veth pair's receive path, which the kernel runs on the sending core.
- Receiving straight into the region is ruled out: the checksum must pass first.

## Measuring mistakes

`gso_max_segs 1`, to make losses hit single packets, cut TCP to 29 MiB/s and showed a tenfold lead
that does not exist; with `ethtool` TCP has 520. Unpinned, TCP's rate on loopback falls by half or more
in some runs, probably with both ends on one core, so the comparison pins each end.
