# nodes.csv omitted a step far below its limit

- **Found by** an independent test.
- **How it showed.** A graph with `every = 500` had rows for only the first of its two steps.
- **Cause.** The limit counted every block's nodes in every step.
- **Fix.** It counts the steps that post each graph.
- **Test.** `RunShapeTest.TheLimitOfNodeRowsCountsOnlyTheStepsThatPostTheGraph`.
