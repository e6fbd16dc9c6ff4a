# `--resume` threw a JSON exception beside another program's summary.json

- **Found by** an independent test of the operator's tools.
- **How it showed.** Status 3, instead of status 2 and "it holds no run".
- **Cause.** `has_finished_run`, which precedes that check, caught only `std::system_error`.
- **Fix.** It leaves every error to the resume.
- **Test.** `test_another_programs_summary_is_no_run`.
