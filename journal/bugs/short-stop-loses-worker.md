# A stop shorter than `--worker-timeout` lost a worker

Found by an independent test of `spray serve` (`serve-short-worker-stop-fails-writes`): with a timeout of 6 s, 2 of 19 stops of 5.5 s lost the worker,
and the rollback failed the clients' writes.

**Cause.** A member reports its progress every 1.35 s. The coordinator counted the silence between the last report and the stop towards the timeout.

**Fix.** The coordinator's limit is the timeout plus one keepalive interval, and it checks twice as often, so that it still notices a loss before the
worker's links time out. The clients' interval of a 24th of the timeout was rejected: 1,000 workers would send the coordinator 4,000 keepalives a second.

**Cost.** By the constants, a silent worker is lost after 7.5 to 8.25 s, in place of 6 to 7.5 s. The coordinator sends twice the keepalives.

**Test.** `PlannerTest.TheTimeoutExcludesTheSilenceBetweenTwoReports` checks the values. A real stop just below the timeout would depend on the machine's
load; the script does that.
