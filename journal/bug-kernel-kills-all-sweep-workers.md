# Open: a sweep stops if the kernel kills all its workers at once

- **Found** while fixing `follow-up/oversized-run-kills-sweep-workers`, whose fix does not cover it.
- **Cause.** Runs that exhaust the memory can start on every worker before the first loss defers their combination. Nothing restarts a killed worker, not even one of `--workers`, so the sweep stops with status 3. `--resume` starts the same combination first again.
- **Not fixed.** No fix was tried. The leads are to restart local workers, and to store the deferral.
- **Expected-failure test.** `sweep_test.KnownIssueKilledWorkersTest`.
