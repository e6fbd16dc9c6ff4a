# Inspecting PyTorch callbacks: built and reverted

## Problem

A collective [waits a second](collective-order.md#the-scope-of-the-wait) for the callback of a receive or of another group, and then passes it. An independent test got swapped sums from
`irecv(...).get_future().then(all_reduce(a)); all_reduce(b)` with a message that was later than that on one rank.

In one such program the callback calls a collective, and the back end must wait. In another it sets a flag, the peer sends only after its own `all_reduce(b)`, and the back end must not wait. Both make the same calls; only the callback differs.

## The attempt

Commits 76389fc4, d5155f53 and 579b8230. `spray_torch` wrapped the three functions that attach a callback, and walked the objects that the callback could reach: its closure, its defaults and the globals that its bytecode named.
Anything unknown counted as a collective. A collective waited, up to the group's timeout, for each earlier callback that could reach one, and for no other.

| Measurement | Result |
| --- | --- |
| Inspection of a hook's callback | 9 to 26 us |
| 1,500 random programs on four ranks and two groups | 8,554 right sums and no error. With the timer about 5% end with an error |
| A step with `allreduce_hook` over one without, in 0.4.0 | 1.00, 1.03, 1.03, 1.07, 1.12 |
| The same with the timer | 1.10, 1.13, 1.17, 1.18, 1.19 |
| The same with the inspection | 1.08, 1.11, 1.13, 1.15, 1.51 |

The ratios are of five alternating runs, with four ranks on two cores of a loaded machine. They show no gain.

## What an independent test found

| Program | Result | Cause |
| --- | --- | --- |
| A receive's callback calls `logger.info`, `pool.submit` or `torch.norm`, or appends to a list of 10,000 floats, and the peer sends after the next all-reduce | A hang until the group's timeout, by default 30 minutes. 0.4.0 runs them | Each reaches an unknown object, or too many |
| A callback calls `all_reduce` in the user's `chunk.py` | Sums of 101 for 2 and 200, without an error | A module with a standard module's name was not inspected |
| `torch.futures.wait_all` of a generator, also with Gloo's futures | It returned at once, and the program read unreduced tensors | The wrapper exhausted the generator |

## Why it was reverted

The last two have short fixes, but the first has none. Whether Python code calls a collective is undecidable, and an error in either direction breaks a program: one gives a wrong sum, the other a hang.
The wrong guess was that an imprecise answer costs only a wait. The random programs did not show that cost, and ordinary callbacks did at once. The wrappers also changed PyTorch for every back end in the process.

The timer is back, and a [later design](call-origins.md) fails the mismatch. `CallbackTest` in tests/system/torch/check_matching.py has a test for each of the three programs.

## Failing the mismatch without an inspection

The idea: each collective's signature says whether it is called inside a callback and whether it has passed one, and the ranks fail before any result when those two meet.
It needs the first fact on a rank whose callback ran inline, and nothing supplies that exactly. This is from PyTorch's `ivalue_inl.h`.

| Source of the fact | Why it is not exact |
| --- | --- |
| State of PyTorch | `Future::addCallback` of a complete future calls the callback directly. On the CPU that changes nothing in the thread or the future |
| Futures of the back end's own | The class is final. The future can also be another back end's, the result of `then` or `collect_all`, or a plain `torch.futures.Future`, as in the expected failure |
| The Python stack | `then` of the futures that `get_future` returns is a built-in method, and has no frame |
| The native stack | `addCallback` and `invokeCallback` are templates that the compiler may inline, so no symbol marks them |
| Wrappers around `then` and `add_done_callback` | They change PyTorch for every back end, as the reverted attempt did, and miss callbacks in C++ |
| `sys.setprofile` | It sees built-in calls, but slows every call, and a profiler replaces it |

The second fact alone is exact, but a rank that has passed a callback which only sets a flag would then fail, and with it the first program above.
Even both facts would miss a rank that waits for its future and calls the collective without a callback.

## Options that were not built

| Option | Why not |
| --- | --- |
| Pass a late callback only if all ranks call from the same Python stack | Every call pays for the stack, a loop defeats it, and a timer still chooses between a result and an error |
| The ranks negotiate whether to pass | They see the same calls in both programs |
| Queue the collective behind the callback, without blocking the caller | A queued job needs a timeout of its own, and a future that a callback completes by hand loses its position |
