# A forked child hid the end of an endpoint

- **Found by** an independent test.
- **How it showed.** A rank with a DataLoader worker destroyed a group, and its peer's first collective waited for the timeout.
- **Cause.** The child kept the UDP sockets bound, so no port refused the peer's checks.
- **Fix.** A handler of `pthread_atfork` closes them in the child, for every user of libspray. A fork during the opening of an endpoint still keeps its sockets.
- **Test.** `SlowExitTest.test_forked_child_does_not_hide_a_destroyed_group`.
