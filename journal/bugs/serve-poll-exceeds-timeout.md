# `spray serve`: a poll with a timeout of 0 blocked for 100 ms

- **Found by** an independent test of [the fix for a receiver that exits](serve-exit-drops-confirmation.md), which caused it (`v2-clients-poll-exceeds-timeout`).
- **How it showed.** A client uploaded over a link of 100 Mbit/s while it received writes. Its longest poll took 100 ms, and 4 to 9 ms before that fix.
- **Cause.** A poll waited, whatever its deadline, until the socket had taken the confirmation. That was behind an upload batch, and the socket was full.
- **Fix.** The wait is removed. The channel writes the confirmation synchronously instead, if the socket has room. The longest poll of the original case is 4 ms.
- **Cost.** With a full socket, a poll returns a completion whose confirmation is still in the process. The wait had not reliably covered that case either.
- **Test.** `ReceiverExitTest.PollReturnsAtOnceWhileConfirmationIsBehindUpload`: with the wait, 128 of 128 deliveries blocked a poll.
  Its first draft passed with the bug, because a loopback socket takes the whole upload window. It now shrinks the send buffer.
