# One datagram with a future sequence stopped a write forever

- **Found by** an independent test.
- **How it showed.** After a copy of a data datagram with a sequence 100 too high and a valid checksum, a UDP write neither completed nor timed out.
- **Cause.** The receiver took the packet's claim about the sender's cumulative sequence, as it must after a restart, and discarded the real packets as duplicates. The sender ignored the cumulative sequence of the ACKs, but counted them as progress.
  A write of over 100 packets caught up with that sequence, and succeeded without its bytes.
- **Fix.** A receiver that has never restarted drops such a packet before it changes any state. A sender does the same with an ACK of unsent packets, so its timeouts run.
- **Limit.** A packet whose fields are wrong but consistent is a valid write of its sender.
- **Test.** `FutureSequenceTest`.
