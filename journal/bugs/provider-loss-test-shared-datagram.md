# A provider test assumed one send for each post

- **How it showed.** `SlowWriteDataDoesNotOvertakeReceiveOfLostMessage` waited for a completion that never came: 4 of about 450 runs, and 87 of 200 when 100 copies shared four cores.
- **Cause.** The test drops datagrams above 200 bytes, less than the smallest fragment, so that a large write is lost while two small posts behind it arrive. In each failed run those two never arrived, and the sender correctly got errors for both.
  A system call trace shows why: the message is sent and retransmitted in one GSO batch with the large write, and on loopback the filter sees the whole batch.
- **Fix.** The test leaves 10 ms between its posts, with the same faults and assertions: 0 failures in 300 under that contention.
- **Wrong guess.** A lost completion in the provider. More copies on an idle machine did not reproduce it; fewer cores did.
