# Three policy interfaces in the transport

## Problem

`Profile` had 14 mode flags, tested 143 times in 31 files. `CongestionController` dispatched on which of three arrays was empty, `Sender` called two
label mechanisms under their flags, and `has_bounded_delay` meant "not on UDP" in the middle of every timer. A new controller or path policy had no single place.

## Options

| Option | Why not |
| --- | --- |
| Virtual functions | Not measured. The send and ACK paths are flattened into one function each, and an endpoint's state is saved by value; both would need work |
| `Sender` as a template of its policies | 3 x 6 x 2 instantiations of the largest functions, and the engine's NIC would be a template too |
| **A `std::variant` for each policy** | Chosen |

`PolicyVariant::visit` tests for the default policy and inlines its call. All others go through one function that is not inlined, so the baselines' code left the default's instruction stream.
A policy selects itself (`is_selected`), and a base class supplies the hooks that it does not need.

The silence prober served hosts and fabrics, with ten tests of two flags. A host uses none of its staggered, urgent, triggered or held probes, so its prober is 30 lines
of `HostLossDetector`, and `ProbeTimers` has the state changes that both share.

## What remains of the flags

`has_trimming` and `has_scarce_control_buffer` are facts of the fabric, and `is_fabric()` replaces two flags that were always equal. `PathTraits` has five values that each path
policy declares, since `PathHealth` and the receiver act on them. `grants_rates` comes from the controller. Three others are derived.
The transport grew by about 700 lines, nearly all declarations. The aim was a place for new policies, not fewer lines.

## Check

The digests and packet counts of 600 scenarios of the fuzzer's generator, which draws every policy, equal those of 0.3.0. One order changed, and none of the 600 has it:
on a fabric of over eight planes, a verified route whose plane is retired no longer rotates the planes.

**Wrong guess.** I merged the staggered probe into the ordinary one, since the sender treats them alike. The test of the backoff counts only the latter, and went from under 200 to 1,096.
