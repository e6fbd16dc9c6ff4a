# A closed pipe failed a finished sweep

- **Found by** an independent test.
- **How it showed.** A table of over 4 KiB gave status 3, and a forecast of several combinations died of SIGPIPE.
- **Cause.** Only the last flush excused EPIPE, and only some commands ignored the signal.
- **Fix.** `main` ignores it, and every write to standard output excuses EPIPE.
- **Test.** `TerminalOutputTest.test_a_closed_pipe_does_not_change_the_status`.
