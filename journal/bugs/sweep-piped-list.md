# A sweep accepted a piped list, and then failed every run

- **Found by** an independent test of the operator's tools, as a lead.
- **Cause.** The validation reads each list, and each run reads it again, since the lists of all combinations need not fit in memory. A pipe is empty by then, and a FIFO waits for ever.
- **Fix.** A list that is not a regular file is refused with status 2, before any output.
- **Test.** `test_a_piped_list_is_refused_before_any_run`.
