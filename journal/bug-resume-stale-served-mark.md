# Open: `--resume` refuses a run restored into a served directory

- **Found by** an independent test of the operator's tools.
- **How it showed.** After `spray serve`, `rm out/*` and a restore of an ordinary run's visible files, `--resume` said that `spray serve` wrote them. No file changes.
- **Cause.** `require_unserved_run` trusts `.spray-run` even beside another run's files.
- **No fix was tried,** for lack of time. A mark in summary.json could decide. The check stays, because without it `--resume` replaces a served run's rows, which is worse than a refusal.
- **Test.** `KnownIssueResumeRefusalTest`, expected to fail.
