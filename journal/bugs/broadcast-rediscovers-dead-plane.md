# Each NIC of a broadcast found a dead plane in turn

- **Found by** an independent test.
- **How it showed.** A broadcast of 64 MB took 2,018 us beside a silent plane, for an ideal 935.
- **Cause.** Each NIC lost part of its first chunk, and the next one waited for the retransmission.
- **Fix.** A NIC whose first post of a step follows data that has omitted a plane retires that port until it answers a probe.
- **Wrong guess.** That two rotations over the planes arrive before the post. A chunk has 16 packets, so many hops missed the evidence: 1,188 us, and 1,964 with typical hardware. One rotation gives 1,012 and 1,226, for 2,205.
- **Cost.** Behind one dead NIC link, each later NIC does without that port for one round trip. That step took 971 us before and after.
- **Test.** `ChainFailoverTest`.
