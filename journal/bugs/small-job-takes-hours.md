# A small job took minutes or hours

Found by independent tests of the results and of the cluster. Times are of one thread.

| Script | Before | After | Cause | Fix |
| --- | --- | ---: | --- | --- |
| `results/critical-path-quadratic` | Over 40 s | 1.9 s | The critical path sorted all activations of a trigger whenever it changed its NIC | They are sorted once. The n-th that a NIC observes is found by binary search |
| `results/idle-time-under-failure` | Over 20 s | 0.12 s | The pace test visited every 2 ms of idle time for each NIC | A segment reaches to the last slot that is judged, and a receiver that is owed nothing skips the segments |
| `cluster/idle-time-after-failure` | 10 s | 0.01 s | The same | The same |
| `results/ideal-time-walks-flaps` | Over 20 s | 0.18 s | The ideal time visited every flap while a resource had no capacity | Flaps count as repaired while a packet would span over 64 periods |

The last had a second cause, which showed only when the first was fixed and the script still timed out. A crashed host's transport is never polled,
so it kept a deadline, and the engine gave its NICs every link signal until the next step. A paused or crashed host now has no transport deadline, and gets the
latest signals when it runs again, as an idle NIC does.

The same mistakes were in two more places. The fair-share time of P4 walked the flaps beside a crashed receiver. The critical path listed a block's predecessors
again for each of its writes.

Test: `cli/run_cost_test.py`.
