# `--resume` finished a directory of `spray serve`

- **Found by** an independent test of the operator's tools.
- **How it showed.** After `spray serve --output out` with one client was stopped, `spray run --output out --resume` kept the served steps and wrote a finished summary with status 0. Its worst slowdown was 2.05; the scenario's is 1.155.
- **Cause.** Both commands wrote the same record and manifest, so a resume restored progress that the clients' writes had affected.
- **Fix.** `.spray-run` has the optional key `is_served`, written before any row or record. `match_run`, which runs, control runs and sweeps share, refuses such a directory with status 2 and changes nothing. `--overwrite` replaces the manifest.
- **Rejected.** Recomputing from time 0 would give right rows, but remove served ones, which cannot be recomputed. A mark in the record would be lost with `.cluster`, and its progress is unreadable to another build. A served directory of an earlier build has no mark: it is recomputed from time 0, as before.
- **Tests.** `ServeTest.test_run_does_not_resume_a_served_directory`.
