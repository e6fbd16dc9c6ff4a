# A silently dead plane doubles the time of a pairwise all-to-all

- **Found by** an independent test of the core. The losses are fixed; the drift of the ranks is open.
- **Symptom.** 64 NICs on two leaves, 1 MiB writes, `window = 1`: steps take 1,783 to 2,165 us and lose 100,388 packets, against 1,230 us and 1,984 if the failure is signalled. P3 is `broken`.
- **Cause.** A symptom counts against the NIC's own port only if its leaf differs from that of the previous one. A NIC that writes to one peer after another on one leaf retires each peer's port and never its own, so every connection starts on the dead plane.
- **Fix.** Once two peers' ports are down in a plane, the own port is SUSPECT. It stays in use, and its probes also go to two NICs of its own leaf, which a dead far leaf does not affect.

| Seed 1 | Steps before, us | After | Lost packets before | After |
| --- | --- | --- | ---: | ---: |
| Two leaves, 1 MiB | 1,977, 2,165, 1,783 | 1,246, 1,237, 2,361 | 100,388 | 5,268 |
| Two leaves, 256 KiB | 1,336, 764, 684 | 809, 737, 771 | 26,201 | 1,555 |
| One leaf, 256 KiB | 995 | 524 | 32,248 | 1,536 |

- **Cost.** Of 400 random small jobs with one fault, 48 changed: 20 are over 5% faster (at best 0.70), and 3 over 5% slower (1.06, 1.10, 1.18; all with a `window`). The number of suspects changed in 7:
  two have fewer, three list one more candidate for the fault (one with `lossy` for `down`), and two name a healthy NIC link too.
- **Failed first.** Counting each run that retires a peer's port as a symptom of the own port, without a probe. It saved as many losses, but beside a dead far leaf it failed
  `ReceiverWithoutQueuesDoesNotThrottleShortBacklogs` and `test_dead_leaf_names_no_port_of_its_peers`, presumably by retiring healthy own ports.
- **Wrong guess.** That the losses explain the later steps too. Nothing keeps the ranks of a pairwise exchange in step, so after any disturbance two send to one receiver. Before the fix, a signalled failure was `broken` on seeds 2 and 3 as well
  (up to 1,740 us), and a healthy fabric took up to 1,557 us, or 1,889 with 20 us of jitter, against 1,115. With the fix, seeds 1 to 3 are `inconclusive`, `broken` and `broken`. No fix of that was tried.
- **Later figures.** With [the grants kept at the ends of long writes](finishing-writes-lower-grants.md), seeds 8, 16 and 24 of 1 to 24 are `broken` and the others `held`. In 21 of the 24 a later step still takes 1,776 to 2,231 us, against 1,214 in the other three; [P3 rightly holds in most of those](../pairwise-drift-verdict.md).
  Seed 1 is therefore a plain test, and the expected failure has seed 8.
- **Tests.** `PairwiseTest` in `cli/plane_failure_test.py`. Expected failure, for the drift: `SlowKnownIssuePairwiseTest`.
