# The order of collectives that callbacks call

## The problem

Ranks match collectives by their order. PowerSGD calls two of each bucket's three all-reduces from callbacks of a future, and [its replicas diverged](bugs/powersgd-replicas-diverge.md).

A callback runs on a thread of the back end if it is attached before the future completes, and otherwise in the attaching thread. That differs between ranks in the same step.
`c10::ivalue::Future` is final and has no hook, so the back end sees neither an attachment nor whether a call comes from inside a callback of the second kind.

## Options

The rows in bold were built. The others fail on the programs named.

| Option | Result |
| --- | --- |
| Match by the parent's sequence number and an index | One rank may call in a callback what another calls directly, as the receiver and the sender of a message do. Their later collectives then match wrongly |
| `getFuture` waits for the job, so every callback is inline | Plain DDP takes a future for each bucket, and would lose all overlap with the backward pass |
| Every collective waits for the thread's earlier futures | Exact, but it also blocks programs without callbacks, and can deadlock them |
| **It waits for the earlier futures that have callbacks** | Deadlocked a program whose callback on another group's barrier only sets a flag |
| **The same, but only a second for a receive or another group** | [Wrong sums](bugs/late-callback-swaps-collectives.md) after that second. A hook kept one bucket in flight, and two callbacks that waited at once failed the group |
| Pass a late callback only if all ranks call from the same Python stack | Every call pays for the stack, a loop defeats it, and a timer still chooses between a result and an error |
| The ranks negotiate whether to pass | They learn nothing more: see the next section |
| Queue the collective behind the callback, without blocking the caller | A queued job needs a timeout of its own, and a future that a callback completes by hand loses its position |
| **It waits, up to the group's timeout, for the earlier callbacks that can reach a collective** | Chosen |

## Why the callback itself must be inspected

Rank 0 runs `receive.then(f); all_reduce(x)`, and the message is late. In one program `f` calls a collective, which rank 1 calls before `all_reduce(x)`. In the other `f` sets a flag, and rank 1 sends only after its `all_reduce(x)`.
The back end sees the same calls in both, but must wait in the first and must not in the second. Only `f` differs.

So `spray_torch` wraps the three functions that attach a callback, and walks the objects that the callback can reach: its closure, defaults and the globals that its bytecode names. Anything unknown counts as a collective, so an imprecise answer
costs a wait and never a tensor. It takes 9 to 26 us for a hook's callback. A later change of those objects is a race in the program, since the callback may already have run.

The wrappers also show the order of the attachments, so two waiting callbacks no longer fail the group. The order is one list, in which a callback's own attachments precede it.

| Case | Handling |
| --- | --- |
| `g = f.then(a); f.then(b); g.then(c)` | PyTorch runs `c` before `b` on one thread, where it would wait for `b`. A callback of a derived future that can call a collective gets its own thread |
| A callback completes a future that the program has made | Its callbacks would run in the position of the first. Attaching one that can call a collective waits for the earlier callbacks |
| A callback from C++ | It shows as a callback beyond those that the wrappers counted, in a private list that an explicit template instantiation reads. A PyTorch that renames the member fails the build |

1,500 random programs on four ranks and two groups, with receives, nested and chained callbacks, `collect_all` and random delays, gave 8,554 right sums and no error. The previous design ended about 5% of such programs with an error.

The cost: a callback that can reach a collective but calls none, and whose future depends on a later collective, now ends in the group's timeout. 0.4.0 ran such a program.

## Cost

Four ranks on loopback with two threads each, on a shared machine with 32 cores at a load of 40 to 60. Milliseconds: the median and range of five alternating runs.
The small collectives show the [barrier beside a root](bugs/mismatched-roots-succeed.md), and the last row the wait for every callback. The columns precede the inspection of callbacks.

| Call | 0.4.0 | With the wait |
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

A hook whose callback is awaited keeps one bucket in flight beside the backward pass, where it could queue many. Here that cost about 30%; the other large rows are within the noise.
`MAX` as a comparison and `where` took 36 to 50 ms against 32 to 34, so it is a loop.

With the inspection, that hook's callback is not awaited, which `test_hooks_without_a_collective_in_their_callbacks_delay_no_call` shows. The gain in time is unproven: it could be measured only with four ranks on two cores of a loaded machine,
where little can overlap. A step with the hook over a step without, in five alternating runs of 15 to 40 steps:

| Version | Ratios |
| --- | --- |
| 0.4.0 | 1.00, 1.03, 1.03, 1.07, 1.12 |
| Every callback is awaited | 1.10, 1.13, 1.17, 1.18, 1.19 |
| With the inspection | 1.08, 1.11, 1.13, 1.15, 1.51 |
