# Shared outboxes for workers on one machine

## Problem

Four local workers took 1.24 to 1.31 times as long as one process. Encoding, sockets and decoding were 12% of a round, and a faster engine raises that share.

## Design

| Question | Choice | Rejected |
| --- | --- | --- |
| What is shared? | The stripes and packets, which the batch builder writes there instead of the leaf's own outbox. Nothing is copied | A ring for the encoded messages: the sockets were a fifth of the cost, and the codec the rest |
| How does a reader find them? | The batch's usual encoding, with two offsets in place of the stripes. Payloads, notices and messages follow as before, and the barrier is still the exchange | A barrier in shared memory, which would need its own failure detection |
| When is memory reused? | Two halves by the round's parity. The barrier proves that all have read the older one | Reference counts, which a killed reader would leak |
| How do owners agree? | In the summaries of the first two rounds: offers, then a count of those who mapped all. Otherwise none shares | The coordinator's plan, which cannot know of PID namespaces or `hidepid` |
| How is it mapped? | `memfd_create`, opened through /proc. It vanishes with its last process | /dev/shm: 64 MiB in a container, and files that outlive a crash |

A region has the size of its leaves' memory estimate, and only its used part is touched. A leaf that finds it full uses its own outbox and the codec.
A replica or a log would read batches after their half is reused, so such epochs do not share.

## Measurements

Two workers of two threads, 256 hosts, one run each: packing and sockets fell from 10.8% of a round to 1.2%, and the sent bytes from 77 MiB to 1.0.

The main job with 512 hosts, release build, alternately: one process of 8 threads used 168, 171 and 175 s of CPU time, and four workers of 2 threads 182, 179 and 191 s, so 1.05 to 1.09 times as much. All had one digest.
The machine's load was 45 on 32 cores, so the wall times (61, 50 and 43 s against 56, 49 and 44 s) say nothing about the target of 1.15.

With 2d172e06 and half the bytes, at a load of 80: one process of 4 threads took 42.0, 44.0 and 33.9 s, and four workers of one thread 52.4, 47.2 and 40.0 s. That is 1.07 to 1.25 times the wall time for 1.01 to 1.03 times the CPU time.
A descheduled worker's leaves cannot go to another thread, so the load works against the workers. The target is still not measured on a quiet machine.
