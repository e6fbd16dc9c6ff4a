# A test's client discarded the message that the test waited for

- **Found by** CI, in the ThreadSanitizer build.
- **How it showed.** `NetworkTest.DeliversLastMessageOfPeerAfterWriteError` got the close instead of the message, in 65 of 700 runs of that build on a loaded machine.
- **Cause.** The test was wrong. Its client called `send_message` and then `close`, which discards queued messages by its contract. If the completion handler of the client's first write
  had not run yet, the second message was only queued. `strace` of a failing run shows the client's `close` without a second `sendto`, so the server had nothing to deliver.
- **Fix.** The client sets `writes_synchronously`, as do the library's channels that it stands for. The assertions, the order of the steps and the server are unchanged.
- **Tests.** It passes 2,000 repetitions in each of the three builds under load, and 1,000 under `strace`, where four of four series of the old test failed. With a channel that closes at a write error, it fails 100 of 100.
- **Wrong guess.** That ten passes of the release tests under load ruled out intermittent failures. The sanitizer builds need their own repetitions.
