# A run took over another run

Found by independent tests.

**Symptoms.** A new run inherited the fault of a finished, discarded, cancelled or live run with the same directory name, or waited for that run's workers. A predecessor finished without its finished successor's fault.
The end of a copy deleted the original's record. A control run continued the control of other faults, and its images stayed on a worker that had missed its end.

**Cause.** The end of a run was stored only if the last coordinator happened to know of an absent worker. Discarding stored nothing, live runs held no lock, and records were removed by run id alone.
A control run's checksum omitted the faults that it is judged by.

**Fix.** A record stores its end and the runs that it supersedes, and its live voters lock it: see [the protocol](../../src/cluster/takeover.md). The control's checksum covers its faults.
The Slurm script has a state directory for each job.

**Tests.** `cluster_run_selection_test.py`, `RecordSurveyTest`.

A review of the new protocol found that a copy with the original's name, resumed on other voters, stored an end that took a later fault from the original. A copy beside the original's live workers
now gets a key of its own, and a directory reopens a seal of other voters that lacks one of its faults.

An independent test then found three more. A run on one borrowed worker discarded the lender's run; that now takes most of its holders. Two runs in shared state directories took each other's faults once their locks were gone;
the stored `--join` now tells them apart. And a state directory for each Slurm job cost a resubmitted job its checkpoint; it is now that of the first job in the output directory.

A second test found mistakes in those fixes. A run that had lent all its workers stayed discarded while it confirmed faults; it now stores that it outlived the borrower. A discarded neighbor hid a run that had moved to its address.
A standby yielded to the notices of another scenario. The Slurm script lost the first job's id with the output directory, and its expiry matched a user's `*.leaf` files. `SlurmScriptTest` covers the script; the standby has no test in the project.
