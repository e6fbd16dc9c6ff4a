# A long write was five times slower beside consecutive all-to-alls

Script: `v2-transport-deferred-write-slows-healthy-step`. Found by an independent test of [the failover fixes](failover-throughput.md), which caused it.

- **Symptom.** On a healthy fabric with typical hardware, 8 MiB beside 50 all-to-alls that are 38 us apart took 2,119 us, against 435 us before and 267 us in 0.2.0.
- **Cause.** A heavier connection has one turn a round while an all-to-all is being posted. Each all-to-all began that anew, which left it no time to catch up.
- **Fix.** Only the first all-to-all since the NIC was idle defers it. The independent test suggested that.
- **Cost that remains.** A step of a 1 MiB permutation and one all-to-all of 32 x 64 KiB takes 67 us, not 52. That is the worst of 72 combinations of sizes, of which 7 are 8 to 28% slower.
- **Test.** `DeferredWriteTest` in `scenarios/runs/failover_test.py`.
