# RMA writes to a closed region took time in the square of their number

- **Found by** an independent test of the provider: `provider-rejected-writes-quadratic`. 0.2.0 has the bug too.
- **Symptom.** Of 32,768 writes to a closed region, about 4,000 ended in 20 s. Valid operations to that peer waited behind them.
- **Cause.** Each rejection flushes all later writes, and the queue posted all of them again.
- **Fix.** After a rejection the queue keeps 2 writes outstanding, and one more for each success, until none is deferred. The script's writes end in 1.5 to 1.6 s (three runs).
- **Cost.** The valid writes behind a rejected one take a round trip for each doubling of that window, and a further RMA write returns `-FI_EAGAIN` meanwhile.
- **Test.** `ProviderProtocolTest.PostsEachOfManyRejectedWritesOnlyAFewTimes`.
