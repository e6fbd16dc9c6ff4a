# `spray serve`: confirmations filled TCP's congestion window, and an exit discarded the rest

- **Found by** an independent test of the fixes to `spray serve` (`serve-confirmations-fill-congestion-window`). It is a regression of [the synchronous confirmations](serve-exit-drops-confirmation.md).
- **How it showed.** A receiver worked through a backlog, polled 100 of 300 writes and exited without a close. With the server stopped for 30 ms, a polled write ended with `TIMEOUT` in 28 of 45 trials. No data was lost.
- **Cause.** Each confirmation was a segment of 29 bytes. The congestion window counts segments and the gateway delays its ACKs, so after 14 the rest stayed in the socket, and the exit's reset discarded it.
- **Wrong guess.** The earlier fix assumed that a socket with room sends what it takes.
- **Fix.** The library applies all messages of one read under one lock, and writes their confirmations with one system call before it releases the lock. The script then had 0 of 30.
- **Cost.** A poll can wait for the mutex during one read's placements, which are 256 KiB beyond one message. A backlog takes fewer system calls. Not timed.
- **Limit.** A backlog of many megabytes still takes a segment for each read, so a stopped server can leave confirmations unsent. docs/serve.md covers that: the connection has yet to carry the confirmation.
- **Test.** `ReceiverExitTest.ConfirmsBacklogWithinInitialCongestionWindow`.
