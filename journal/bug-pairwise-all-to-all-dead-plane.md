# A silently dead plane doubles the time of a pairwise all-to-all

- **Found by** an independent test of the core. Open.
- **Symptom.** 64 NICs on two leaves, 1 MiB writes, `window = 1`: steps take 1,783 to 2,165 us and lose 100,388 packets, against 1,230 us and 1,984 if the failure is signalled. P3 is `broken`.
- **Cause.** A symptom counts against the NIC's own port only if its leaf differs from that of the previous one. A NIC that writes to one peer after another on one leaf retires each peer's port and never its own, so every connection starts on the dead plane.
- **Tests.** Expected failure: `SlowKnownIssuePairwiseTest` in `cli/plane_failure_test.py`.
