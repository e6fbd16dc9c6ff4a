# Dependencies, windows and spaced posts

No traffic could wait for other traffic, and a NIC posted all its writes in one picosecond. The transport had come to rely on that: on the
day these keys arrived, an all-to-all with a window of 2 took 3.87 times its ideal time.

## Where the waits live

| Option | Verdict |
| --- | --- |
| Lower `after` and `window` to list rows with triggers | Not built. It stores every write, 67 million for the main job, and sends a leaf message for each completion |
| Counters for each NIC and block, in the sending application | Chosen. Everything that a NIC waits for happens on that NIC, so no message is needed and the oracle runs the same code. A scenario without the keys allocates nothing |

A block starts at `max(ready, start) + jitter + compute`. Taking the maximum after the jitter would silently drop the jitter of every dependent block.

The post interval is drawn for each write, not for each position in the NIC's posting order. That order depends on the run, and the ideal
time could then use only the least interval.

Scenarios without the keys kept their digests. The main job at 1,024 hosts without faults took 13.5 to 14.7 s before and 13.4 to 14.0 s after
(four alternating runs on 32 vCPUs; the range of commits includes the hardware table and the new ideal time).

## A NIC's own trigger

Every activation took a round trip, so a ring of six 8 MB rounds took 564 us as a matrix and 524 us built in. Now the two are equal.

| Option | Verdict |
| --- | --- |
| No delay for a trigger whose activators are all on the waiter's NIC | Wrong for a barrier whose last activation is the waiter's own |
| A timed event on each waiting NIC for each activation | Exact, but a barrier of n NICs makes n x n heap operations |
| A count for each NIC and trigger; an own activation moves the releases that are in transit one activation earlier | Chosen. Exact, with n x n increments. A moved write leaves a stale heap entry, which is skipped |

## What the fuzzer found

- A timeout that freed a window slot released a write at the current instant, after the poll had passed its posts (119 of 12,000 seeds).
- The self-check of overlapping writes assumed that they are posted together, so that a failure flushes the rest. With a window the next one can
  follow a failure on a new connection (49 seeds). The first fix compared connections only, and 2 of 30,000 seeds still failed: a receiver that
  restarts between the two posts gives them different keys on one connection.
