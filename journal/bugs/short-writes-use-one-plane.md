# With more than eight planes, the first short writes all used plane 0

- **Found by** an independent test of the transport: `transport-short-writes-all-use-plane-0`. 0.2.0 does not have it.
- **Symptom.** A 512-to-1 incast of 4 KiB posted at time 0 took 4.0 to 8.3 times the fair share with 9 to 32 planes.
- **Cause.** A NIC whose ports are busy keeps each stripe on the same planes. A port's idle time starts at 0, so at time 0 an unused port looked as if it had just sent, and every sender dropped its random first plane.
- **Fix.** A port that has never been used is idle. The script now gives 1.00 to 1.05.
- **Test.** `ShortWriteIncastTest.FirstWritesUseAllOfMoreThanEightPlanes`.
