# Small writes name a healthy plane

- **Found by** an independent test of the suspects' fixes.
- **Symptom.** A permutation of 200 writes of 5 kB on a fabric with 8 spines and no fault names planes 0 and 1 as slow: 8 of 8 seeds, as in 0.2.0. Writes of 8 KiB name nothing.
- **Cause.** A write's short last packet takes the highest plane of its stripe, so the low planes carry more bytes in as many packets, and queue on the leaves' uplinks. [The guard for that](suspects-healthy-incast.md) needs one receiver.
- **Evidence.** A debug print shows that the source has late packets, not skewed ones as first reported. Plane 0 is avoided (66% of its nominal packets) and has 41% ECN marks against 5% in all planes, just as a slow plane has.
- **Fix.** Only bytes tell them apart, and [the delivery log](../suspects-delivery-log.md) has the size of each stripe's last packet. A component with larger packets than its counterparts, and about its share of the bytes, is not named for delays or overflows.
- **Test.** `DiagnosisTest.test_small_writes_under_oversubscription_name_nothing`.
