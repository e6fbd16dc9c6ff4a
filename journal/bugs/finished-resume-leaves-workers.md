# `--resume` of a finished run left its workers waiting

- **Found by** independent tests of the operator's commands and of the cluster: `operator/finished-resume-leaves-workers`, `cluster/crash-after-summary-strands-workers`.
- **Cause.** A coordinator that found nothing to compute returned before it accepted a worker, and kept the dead one's contact file.
- **Fix.** With `--listen`, a run or a sweep that has nothing left waits for the expected workers, has them remove its images, and dismisses them. It writes the missing status.
  That also covers a run whose record has every step and that lacks only its summary.
- **Cost.** If the workers are gone, such a resume takes 6 s, or `--worker-timeout` if that is longer.
- **The first script** selects its crash by the path `results/.cluster/contact` in `unlink`. The call now has the path `.cluster/contact`, relative to the locked descriptor, so the script reports an error of its own.
  With that path it passes. The second script passes unchanged.
- **Tests.** `FinishedRunTest` in `cli/resume_test.py`.
