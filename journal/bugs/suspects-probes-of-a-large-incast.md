# A healthy incast of 100,000 senders confirmed its receiver

- **Found by** an independent test.
- **Symptom.** A run without faults confirmed the receiver as `delayed`. With sparser logs it read `flapping`.
- **Cause.** The senders' probes fill the control queue. The log had one in 512 of them, and the bound assumed that a queue without logged packets holds less than one full packet.
  Reported losses at that one port then also counted as an outage of its leaf.
- **Fix.** On a route with marks, a control packet can wait for a queue that the sample would miss, and be dropped by it. Losses to one destination are no outage of a switch.
  A trimmed header's queue also holds low-priority probes, so the sparser of the two logs decides whether a full one can be missed. With route checks, the control log had one packet in 1,024 and the data log one in 8.
- **Test.** `SlowSparseLogTest.ProbesOfAnIncastMakeNoSuspect`.
- **Cost.** On such a route, a delay of a control packet below that wait is no evidence.
