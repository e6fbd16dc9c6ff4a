# A group needed memory to fail

- **Found by** a review.
- **How it showed.** With a failed allocation, `~GroupEndpoint` terminated an NCCL rank. By the code, an exception in a handler left an endpoint open with its buffers in use, and one on the thread of a group terminated the process.
- **Cause.** Each failure path built a message or a list before it closed anything.
- **Fix.** An endpoint stores the exception or a literal, closes, and builds the message when a caller asks. A group moves its jobs by splicing, and gives them the bare exception if no message can be built. A refused callback thread fails the group, whose thread then completes the future.
- **Test.** `GroupTest.ExceptionAtTheEndOfAJobFailsTheGroup`, and the allocation tests in tests/system/allocation.
