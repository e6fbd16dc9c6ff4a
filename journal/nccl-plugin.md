# The NCCL plug-in

## The problem

Training jobs use NCCL, which loads a network through a table of functions. A prototype had its own grants and failure handling, a second copy of
what the provider had taken three rounds of fault tests to get right. It had no liveness check, so a rank that only waited never learned of a dead peer.

## One copy of the messaging

The provider's channels used libfabric's completion entries and flags. They now have types of their own, in `src/host/messaging`, and the provider converts
an entry when it is read. Its 148 tests passed unchanged, except that those of the parts now name the new types. The failure policy `exit` stayed in the
provider, as a callback. `GroupEndpoint` adds what NCCL and c10d share: a lock, requests, and failure of the whole group.

NCCL posts its receives early, so the prototype needed one grant and one write for a message, where a rendezvous takes an announcement, a grant, the payload and a receipt.
A test program kept NCCL's numbers of messages outstanding, on two channels in each direction; loopback, 1,392 bytes in a packet, at a load of 45. Ranges of four alternating runs, in GB/s each way:

| Design | 64 B, us | 32 KiB, LL | 128 KiB | 600 KiB, LL128 | 1 MiB |
| --- | ---: | ---: | ---: | ---: | ---: |
| The prototype | 73-97 | 0.46-0.62 | 0.80-1.13 | 0.74-0.92 | 1.01-1.39 |
| Shared messaging, eager up to 128 KiB | 40-47 | 0.43-0.49 | 0.39-0.76 | 0.79-0.94 | 1.14-1.30 |
| Eager up to 64 KiB (chosen) | 37-59 | 0.48-0.53 | 1.05-1.19 | 0.87-0.98 | 1.10-1.54 |

The rendezvous, which I expected to be the cost, is hidden. The cost was the eager path's two copies at 128 KiB, the size of NCCL's all-to-all messages.

## Abort without cancellation

`ncclCommAbort` deregisters and frees buffers while requests are outstanding, and libspray cannot cancel a write, whose retransmission would read freed memory.

| Option | Verdict |
| --- | --- |
| One endpoint for the process, and a copy of every payload in both directions | Two more copies on the path that the processor limits. A timeout would also fail that pair for later communicators |
| The same, and wait for the writes | An abort in a partition would take the timeout, 15 minutes |
| One endpoint for each communicator, which an abort closes | Chosen. It costs 33 descriptors, and a NIC on `spray serve`. Version 10 has no communicator, and shares one |

A rank that does not abort would leave its other neighbours waiting, since its endpoint still answers. So the first failed request reports a failure on every channel, waits up
to 1 s for the acknowledgements, and closes. Without the report each hop of a ring would take the 5 to 13 s of a port check.

## Flags in the payload

Messages of 20 in which a polling thread saw a flag before its data, with 1,372 bytes in a packet. Half are eager.

| Line | Direct placement | Staged |
| --- | ---: | ---: |
| LL, 8 bytes | 0 (the prototype: 28 of 300) | 0 |
| LL128, 128 bytes | 15 and 16 | 0 |

A harness that was compiled against NCCL 2.28.9's own headers had 0 of 300 for both lines. Those headers also confirmed the offset of each function in `abi.hpp`.

- An eager message needs the staging too: `memcpy` promises no order.
- The prototype copied in ascending order. That suffices for a processor, which reads the flag first. A GPU reads a line's two cache lines at once, in either order, so
  the flags get a second pass. This is reasoning, not a measurement, and no copy by a processor is atomic for 128 bytes. NCCL's sockets have the same window.
- Staging everything would be simplest, but takes 8 buffers for each connection of an all-to-all, where NCCL shares its own. Only marked receives are staged, unless the variable that controls the marks is set.

## A wrong guess

The abort test first expected the peer's receive to fail when the sender aborts during a payload of 256 MiB. It succeeded, with every byte: the report waits behind the payload. The test now waits for the next receive.

## No GPU

Every request for a GPU machine failed: 8 at first, and 9 more over 90 minutes before the release. The scripts of `bench/nccl` have therefore never run under NCCL. `compare_results.py` and `kill_rank.py` passed with their
CUDA calls removed and the CPU back end in NCCL's place, which tests the scripts and `libpacket_loss.so`. `measure_bandwidth.py` has not run at all.
