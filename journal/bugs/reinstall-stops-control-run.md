# Reinstalling the program stopped a run with `--control`

- **Found by** an independent test of the operator's commands: `operator/reinstall-stops-control-run`.
- **Cause.** Workers were started from the target of /proc/self/exe, which reads "PATH (deleted)" once the file is replaced.
- **Fix.** The link itself is executed, so they also get the coordinator's build. A worker's restart of itself uses the same code.
- **Test.** `ReinstallationTest` in `cli/resume_test.py`.
