# The hardware model

**Problem.** Every cable had one length, every clock agreed and NICs took no time, and the transport had learned to
depend on that. `delay` faults could imitate cables, but each faulty link leaves the fast ports, and the main job has
two million links.

## Decisions

| Question | Options | Choice and reason |
| --- | --- | --- |
| A cable's delay | A table; a hash of the link | A hash, once for each run of a switch port. A table would add a quarter to a port's 16 bytes, and nothing has to be saved or sent. NIC ports send one packet at a time, so they have a table, which is one shared line if the spread is 0 |
| The window | Longer, by the least NIC latency; unchanged | Unchanged. A longer one would need other horizons for each stage, and was not tried |
| An ACK beside a stripe that is being fetched | It overtakes; it waits | It waits. Overtaking needs a queue and an event for each fetch, because a departure would no longer be known at the send. A busy NIC's ACKs are up to one latency later than they would be in hardware that lets them pass |
| The receive latency | Added at the downlink, before the sort; a queue in the NIC; a pass over the sorted arrivals | The pass. The first reorders packets. The pass needs no state: the first packet that it holds back is ready after every one that it released |
| The receive draw | A hash of the header; bits of the stripe's salt | 11 bits of the salt, which the key at the NIC had room for. The header is a cache miss that the prefetcher has not started yet. So there are 2,048 levels, and stripes that one NIC emits to another at one instant share a draw |
| The backlog that a degraded port reports | Its idle time; that less the longest latency | The second. With the first the transport would wait for the port and then for the fetch, which lowers the rate |
| Clocks | An offset at each call; a wrapper of the endpoint | A wrapper with private inheritance, so that a new method with a time does not compile until it is converted |
| The resolved scenario | Always with the table; only if it is not ideal | The second. Its text identifies a stored run, and 0.1.0 can still read it |
| The fuzzer | More draws in its one stream; a later stage with its own | A later stage, so the seeds that regression tests name keep their scenarios |

## Results

All with the transport of 9f93114, on 32 vCPUs of a Zen 3. The slice is the main job with 4,096 hosts and a quarter of
the sizes.

| | Ideal hardware, 9f93114 | Ideal hardware, with this change | Typical |
| --- | --- | --- | --- |
| Slice, four alternating runs | 11.8 s (11.5-12.2) | 11.8 s (11.7-12.1), the same digest | |
| Slice on a busier host, one run; typical without `post_interval` | 15.0 s, 8.2 GiB, slowdown 1.010 | | 17.2 s, 8.5 GiB, 1.031 |
| Main job, one run | 224 s, 31.8 GiB, 1.008, 3.8 million trims | | 306 s, 42.8 GiB, 1.062, 602 million trims |

So that transport misses the limits of 1.3 times and 40 GiB. The delays themselves cost 15% and 4% of the memory; the
rest probably comes from the trims that spaced posts cause. [engine-structure.md](engine-structure.md) has the later transport's figures.

The engine and the oracle agreed at the first run, and on 2,500 random scenarios, of which half have hardware delays.

## The wrong guess

The pass and the held packets were expected to be the cost: they are 29 of the 121 additional instructions a packet. As much came
from the placement shortcut. An in-order pipeline delivers packets in bursts at one instant, and each packet behind one
that had queued an ACK took the general path, because the NIC's deadline was due. The shortcut only needs that no
link signal or host transition is due, which is now tested once for each interval: 1,470 to 1,441 instructions.
