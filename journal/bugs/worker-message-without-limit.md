# A worker's messages had no size limit

- **Found by** a review of the promise that an oversized frame closes only its connection.
- **Cause.** A frame has at most 1 MiB, and a first request 64 MiB. But a joined worker's reports, and all messages between workers, could continue for any number of frames.
  A failed allocation closes only that connection, but with overcommitted memory none fails, and the kernel kills the receiver. Only a peer with the secret and the same build can send such a message.
- **Fix.** At every 32 MiB of a message, the channel checks that the process has the memory for a second copy, which growing and decoding it need. Otherwise it closes, and frees the message.
- **Rejected.** A fixed limit, or one from the scenario's estimates: results, images and clients' writes grow with the scenario, and a wrong refusal would fail a run that fits.
- **Not measured.** No process was run until the kernel killed it. The test replaces the measurement of free memory; without the check, its message of twice that memory is accepted.
- **Tests.** `NetworkLimitsTest.ClosesOnlyChannelWhoseMessageExceedsFreeMemory` and `FreeMemoryTest`.
