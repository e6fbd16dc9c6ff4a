# Open: the default sample of few connections omits the last steps

- **Found by** an independent test of the operator's tools: `operator-sampled-writes-omit-last-steps`.
- **How it showed.** Of 12 million writes on two connections, writes.csv had only the first 10 million.
- **Cause.** Each connection is sampled independently, for 5 million rows on average. Both were drawn, and the writer stops at the documented limit. An explicit `output.writes` has no limit.
- **No fix was tried.** Without the limit, a default run could write any number of rows. Lowering the share until the sample fits needs every write enumerated in every worker, and leaves no row of a connection with over 10 million writes.
- **Test.** `KnownIssueWriteSampleTest`, expected to fail.
