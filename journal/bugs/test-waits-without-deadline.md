# Tests could wait for ever, or lose a port

- **Found by** a review after CI's `readme` stage had failed after 1,295 s: `review/restart-test-port-hang`, `review/digest-test-port-collision`. That this hang was that failure is not proven.
- **Cause.** `ProcessFailureTest` freed a UDP port of 127.0.0.1 that its second child needed. If another test took it, the child aborted and the parent polled without a deadline.
  `WorkerDigestTest` freed a TCP port in the same way, on an address that its 24 instances shared.
- **Fix.** The receivers bind a loopback address that is derived from the test's process id. The digest test holds its port with a bound socket. The same mistake elsewhere: the Python tests start programs through
  `run_program` or `Program`, whose waits have deadlines, and C++ tests that block in a call without a timeout hold a `test::Deadline`. `.ci/run` repeats the failed tests' names in its last lines.
- **Changed tests.** No assertion, workload or seed changed.
- **Test.** The two scripts, which make a collision likely with few ephemeral ports.
