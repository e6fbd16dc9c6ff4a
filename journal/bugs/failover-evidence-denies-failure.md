# P3's evidence denied a failure that the promise does not cover

- **Found by** an independent test of the operator's tools: `operator-p3-denies-failure`.
- **How it showed.** With one port for each NIC, a dead leaf lost 1,091 packets beside "No link, switch or plane went down under traffic".
- **Cause.** That sentence was the default for every run without a judged failure.
- **Fix.** If a `down` or `flap` fault leaves some connection no path, the evidence says what the promise covers. The verdict is unchanged.
- **Test.** `test_evidence_does_not_deny_a_failure_without_another_path` in `cli/verdict_test.py`.
