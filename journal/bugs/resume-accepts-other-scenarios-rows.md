# `--resume` reported a finished run beside another scenario's rows

- **Found by** an independent test of the operator's tools: `operator-resume-accepts-other-scenarios-rows`.
- **How it showed.** A backup of an unfinished run was restored over a shorter, finished one. The resume of the latter gave status 0, and removed the restored images.
- **Cause.** summary.json alone identified a finished run, and only shorter CSV files were refused.
- **Fix.** If the record and scenario.toml agree with each other and not with summary.json, the resume is refused with the advice to remove that file.
- **Rejected.** Refusing longer CSV files: a conversion to CRLF makes them longer.
- **Test.** `ForeignSummaryTest` in `cli/refusal_test.py`.
