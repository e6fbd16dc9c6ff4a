# The default sample of few connections omitted the last steps

- **Found by** an independent test of the operator's tools: `operator-sampled-writes-omit-last-steps`.
- **How it showed.** Of 12 million writes on two connections, writes.csv had only the first 10 million.
- **Cause.** Each connection is sampled independently, for 5 million rows on average. Both were drawn, and the writer stops at the documented limit. An explicit `output.writes` has no limit.
- **Fix.** The writer counts the planned writes of the sampled connections once. Above the limit it keeps about 5 million, by a hash of the seed, step, leaf and row index. It needs no saved state, and workers are unchanged.
  If no connection can have over 50,000 writes, an overflow has a probability below 1e-16, and nothing is counted.
- **Result.** That job has 4,999,113 rows, up to its last step. Two seeds below the limit give the same file as before.
- **Cost.** Such a file has half as many rows as before, and none of its steps is complete. A sample that draws no connection is still empty.
- **Rejected.** Without the limit, a default run could write any number of rows. Lowering the share of connections until the sample fits leaves no row of a connection with over 10 million writes.
- **Tests.** `WriteSampleTest`, and `OutputWriterTest.ConnectionsAboveTheRowLimitKeepAShareOfEveryStepAcrossAResume`.
