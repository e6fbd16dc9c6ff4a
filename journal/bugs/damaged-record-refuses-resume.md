# Without its record, a run with an injected fault refused its own command

- **Found by** independent tests of the operator's commands and of the cluster: `operator/damaged-record-refuses-resume`, `cluster/damaged-record-refuses-resume`.
- **Cause.** Only the record said which faults of scenario.toml were injected.
- **Fix.** `.cluster/initial-faults` holds the number of faults that the run started with. A directory without that file, such as one of 0.2.0, still needs its own scenario.toml.
- **Rejected.** Accepting any scenario that lacks the last faults: a user who removes a fault and resumes would get results with it.
- **What failed.** That number was first in the manifest. A campaign of resumes then found that file to differ between a run with injected faults and the rerun of its scenario.toml, in 4 of 8 seeds.
- **Found on the way.** A record that is overwritten with text was refused as "format version 1634558308". A version above 65,535 now counts as damage.
- **A wrong first fix** guessed for such directories; see bug-resume-trusts-hidden-files.md.
- **Tests.** `SlowDamagedRecordTest` in `cli/resume_test.py`; `StoredInterruptedRunTest` in `cli/compatibility_test.py`.
