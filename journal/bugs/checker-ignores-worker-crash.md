# The checkers tolerated a crashed process

- **Found by** a review: `review/checker-ignores-worker-crash`.
- **Symptom.** `checker.batch_process_faults` passed although a worker died of a signal that no check had sent, because the run recovered.
- **Cause.** `TestBed.stop_processes` and the cluster tests' `SprayProcess` discarded exit statuses, and `ClientLoad` accepted SIGKILL for any client.
- **Fix.** Both harnesses record the signals that they send to a live process, and fail for a death by any other.
- **Test.** `checker/test_bed_test.py`.
