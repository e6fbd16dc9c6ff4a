# A collective that passes a callback asks for the other ranks' calls

## Problem

A collective [waits a second](collective-order.md#the-scope-of-the-wait) for the callback of a receive or of another group, and then passes it. Another rank may have run that callback in time, and the two then matched different calls.
[Inspecting the callback](callback-inspection.md) tried to decide whether to wait, which is undecidable. This design keeps the timer, and turns the mismatch into an error.

## Design

No rank can finish a collective without every other. So a rank that has passed a callback can ask the others about their calls before it sends any data, and a failure then precedes every result. Without a passed callback nothing is sent.

| The answer has | The asking rank | It covers |
| --- | --- | --- |
| The label of the Python callback in which the rank has called | Fails the group if that is another callback than its own | Ranks that attach the same callbacks, however late a future is |
| The time since that call | Waits until its callbacks have returned, or a second after the last rank's call. One that calls a collective meanwhile fails the group | A slow sender that calls the collective directly after its send |

A label is a hash of the callback's name and line, and the number of attachments of that code. The number separates the rounds of a loop.
It is compared only after an expired wait, since concurrent threads can attach the same code in another order on each rank.

The label of a callback on a future of the group's own collectives counts only if the asking rank has passed such a callback, which only another callback can do. The first version always compared it, and an independent test showed two rejected programs:
PowerSGD on unequal subgroups beside a straggler, whose numbers differ, and a root with another callback than the other ranks. A wrapper around `get_future` supplies the future's group.
The second version never compared it, and that test got swapped sums from two such callbacks, of which one was slow.

The labels come from wrappers around `then` and `add_done_callback`, the only [exact source](callback-inspection.md#failing-the-mismatch-without-an-inspection). The first `spray` group installs them.
Unlike the reverted ones they read no argument but the callback's name, and decide no wait.

| Option that was not built | Reason |
| --- | --- |
| The label in every signature | Fails a program in which one rank calls from a callback and another directly, although no order is in doubt |
| A flag and a hash of the label in every message | They would halve the 32 bits of the signature |
| One flag, "called in a callback" | Misses two swapped callbacks, and the rounds of a loop |
| A hash of the Python stack | Fails ranks that call one collective from different lines |

## What remains, and why

Rank 0 runs `irecv(token).get_future().then(f); all_reduce(b)`. Rank 1 runs `all_reduce(x); send(token)`.
If `f` sets a flag and `x` is `b`, the program is correct, and both all-reduces must return before `f` can run. If `f` calls `all_reduce(a)` and `x` is `a`, those results are wrong.
Until they are returned, both programs make the same calls with the same timing, so a back end that runs the first returns the wrong sums of the second. That program has no right result in any order: its `a` on rank 0 needs the token, which needs `a`.

The same holds if the future is over a second later than every rank's direct call for another reason, such as a slow rank outside the group. Callbacks in C++ have no label, and count as direct calls.

## Cost

A correct program fails if one rank passes a callback while another calls that collective from a callback that the first is not in, on a future that is not the group's own.

Median milliseconds of an all-reduce of 64 B on four ranks, in three alternating runs at a machine load of 80 to 110:

| Call | Before | Now |
| --- | --- | --- |
| Direct | 1.1, 1.2, 0.8 | 0.5, 1.0, 0.8 |
| With a callback | 5.5, 4.8, 4.7 | 4.5, 4.4, 4.6 |
| Direct, beside a receive's callback that stays pending | 1.1, 1.1, 1.2 | 1.3, 1.0, 1.0 |
| With a callback, beside that one | 4.6, 5.1, 5.0 | 7.9, 6.2, 6.7 |

In the last row every collective asks, since each attachment could have been chained to the pending callback.
