# `spray inject` denied a fault that the resumed run had

- **Found by** an independent test of the operator's commands: `operator-refused-inject-applied-on-resume`.
- **Cause.** The record is saved before scenario.toml. If the second write failed, the request got the refusal that every waiting request gets at a run's end.
- **Fix.** A request whose save fails is told that the outcome is unknown, and where to look. A definite answer is impossible if the record's `fsync` fails after its rename.
- **Test.** `UnsavedFaultTest` in `cli/resume_test.py`.
- **The script** selects its failure by the name `scenario.toml.partial`, which is now `scenario.toml.spray-partial`. With that name it passes.
