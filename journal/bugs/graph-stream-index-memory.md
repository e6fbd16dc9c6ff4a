# `stream 65535` cost 2 MiB on every rank

- **Found by** an independent test.
- **How it showed.** A run that was admitted with 74 MiB exhausted 3 GiB.
- **Cause.** A rank had a queue for every stream up to the highest.
- **Fix.** A program numbers its streams densely. Its text keeps the user's numbers, since that text identifies stored runs.
- **Test.** `InputLimitTest.test_a_streams_number_costs_no_memory`.
