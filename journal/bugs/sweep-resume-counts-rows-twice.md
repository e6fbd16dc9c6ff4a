# A sweep's resume was refused for disk space that its own runs held

- **Found by** an independent test of the operator's tools: `operator-sweep-resume-counts-rows-twice`.
- **How it showed.** A sweep of 70 MiB on a disk of 150 MiB was interrupted at 54 MiB, and its resume got status 2.
- **Cause.** The budget charged each unfinished run in full.
- **Fix.** It subtracts the size of the run's directory at the resume: in the first check, at the start of a run, and in what running ones reserve.
- **Test.** `DiskBudgetTest.AResumedRunNeedsOnlyWhatItHasNotWritten`.
