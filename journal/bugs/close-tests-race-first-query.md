# Two tests of the close raced with the sender's first query

- **Found by** repeating the tests with random delays of single threads.
- **How it showed.** The write of `CloseTest.CloseAnswersPeerThatLacksAcknowledgement` timed out in 2 of 9 runs with delays of up to 60 ms. `mpi.SlowFinalizeTest` failed 1 of 78 with 40 ms. Without delays they passed 28 and 30 runs.
- **Cause.** Both closed the receiver right after the data, so the sender's thread had to send a query within 60 ms. A later query is the open bug of `KnownIssueCloseTest.SlowCloseBeforeLateQuery`.
- **Fix.** The close begins once the receiver has had a query. The outages, timeouts and assertions are unchanged. Two tests without a race cover the 60 ms:
  `WaitingSenderTest.QueriesWithinTheLingerTimeOfAClose` on a simulated clock, and `CloseTest.LingersForTheFirstQuery` as a lower bound.
- **Result.** With delays of up to 60 ms they passed 263 and 109 runs.
- **Independent check.** A close that waits only for peers that had queried before it then passed every test. `CloseTest.SlowCloseAnswersFirstQueryDuringTheClose` catches that and two other planted defects.
  No test can force the scheduler to run the sender within 60 ms, so it makes up to 50 attempts until a close outlasts the outage, and then requires the write's success.
