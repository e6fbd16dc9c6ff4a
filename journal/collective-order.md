# The order of collectives that callbacks call

## The problem

Ranks match collectives by their order. PowerSGD calls two of each bucket's three all-reduces from callbacks of a future, and [its replicas diverged](bugs/powersgd-replicas-diverge.md).

A callback runs on a thread of the back end if it is attached before the future completes, and otherwise in the attaching thread. That differs between ranks in the same step.
`c10::ivalue::Future` is final and has no hook, so the back end sees neither an attachment nor whether a call comes from inside a callback of the second kind.

## Options

Only the last was built. The others fail on the programs named.

| Option | Why not |
| --- | --- |
| Match by the parent's sequence number and an index | A rank that runs the callback inline does not know the parent |
| `getFuture` waits for the job, so every callback is inline | Plain DDP takes a future for each bucket, and would lose all overlap with the backward pass |
| Queue later collectives behind the callbacks, without blocking the caller | In `g = f.then(x); all_reduce(); g.then(y)`, a rank whose `g` is incomplete would put `y` before the all-reduce, and another after it. To the back end this equals PowerSGD's race, so it cannot be refused either |
| Every collective waits for the thread's earlier futures | Exact, but it also blocks programs without callbacks, and can deadlock them |
| **Every collective and `getFuture` waits for the earlier futures that have callbacks** | Chosen |

The order is then that in which every callback ran inline. It needs one private fact, whether a future has callbacks, which an explicit template instantiation reads. A PyTorch that renames the member fails the build.

One case has no order: callbacks are attached to two incomplete futures with no call between, and both call a collective. A rank whose futures were complete runs them in the order of attachment, which the others cannot see.
A rank that meets this fails the group.

## The scope of the wait

The first version kept one list for each thread, over all groups. An independent test found two faults in it.

| Program | Result | Now |
| --- | --- | --- |
| A callback on a barrier of a second group only sets a flag, while the first group continues | Deadlock: the first group waited for a future that depended on it | Only a future of the same group is awaited without a limit |
| The future is a receive's, or another thread took it | Swapped sums | The list is the process's, and has sends and receives too |

A callback of another group's future, or of a receive's, may call a collective or may depend on the next one, and nothing shows which. The collective waits a second for it, and then passes it.
If that callback calls a collective after all, the group fails. A rank that ran it inline may by then have matched it with the passing collective, so the passing rank [first asks the others](call-origins.md). [Inspecting the callback](callback-inspection.md) did not solve that.
Callbacks can be chained to a running one, so the order is checked at each collective, not only the first.

150 random programs on three ranks and two groups, with chained, nested and late callbacks and random delays, gave no wrong sum. About 5% end with the error.

## Cost

Four ranks on loopback with two threads each, on a shared machine with 32 cores at a load of 40 to 60. Milliseconds: the median and range of five alternating runs.
The small collectives show the [barrier beside a root](bugs/mismatched-roots-succeed.md), and the last row this design.

| Call | 0.4.0 | Now |
| --- | ---: | ---: |
| All-reduce, 64 B | 0.77 (0.39-0.84) | 0.60 (0.39-0.96) |
| Broadcast, 64 B | 0.16 (0.09-0.28) | 0.18 (0.15-0.38) |
| The same back to back | 0.11 (0.07-0.20) | 0.18 (0.15-0.29) |
| Gather, 64 B | 0.12 (0.11-0.24) | 0.30 (0.18-0.38) |
| All-reduce, 16 MiB, 10 calls a run | 35 (29-42) | 42 (36-44) |
| The same, 60 calls a run | 35 (29-61) | 33 (30-39) |
| `MAX` of floats, 16 MiB | 36 (32-43) | 39 (31-48) |
| Broadcast, 16 MiB | 21 (18-21) | 23 (19-27) |
| A step of DDP, 16 layers of 1 MiB in buckets of 1 MiB | 154 (128-227) | 167 (119-204) |
| The same with PyTorch's `allreduce_hook` | 154 (144-248) | 198 (164-292) |

A communication hook with a callback keeps one bucket in flight beside the backward pass, where it could queue many. Here that cost about 30%; the other large rows are within the noise.
`MAX` as a comparison and `where` took 36 to 50 ms against 32 to 34, so it is a loop.
