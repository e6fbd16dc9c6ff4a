# Long writes dip beside a flapping plane or leaf

- **Found by** an independent test of the core. Open.
- **Symptom.** P3 is `broken` with `--control`; no write fails. On four planes with entropy labels, a permutation has a pace of 55% beside a leaf that is silently down 25 us in 50, and 69% beside a plane that is down 3 us in 13.
  On eight planes it has 78% beside a flapping plane, one step after a 2% loss. A dead plane after ten repaired failures gives 65 to 83% for the last 180 us. Of 778 random single failures, 8 missed, all on four planes.
- **Cause.** Not established. The independent test's hypothesis: `prepare_stripe` avoids lossy ports only if they are at most an eighth of the planes, so one of four returns to use with every answer.
- **Fix.** None was tried.
- **Tests.** Expected failures: `SlowKnownIssueFlappingSwitchTest` in `cli/plane_failure_test.py`, for the first two cases.
