# A damaged summary turned the checks off

- **Found by** an independent test.
- **How it showed.** One flipped bit put 68,444 ns for 28,444 into sweep.csv. A damaged or missing record left report.html, suspects.csv and links.csv unchecked, and `--overwrite` of such a copy left links.csv.
- **Cause.** A summary that failed its checksum counted as a restored one of another run, and such a run had checksums only of its row files.
- **Fix.** A refusal of every mismatch would also refuse a backup that is restored over a repetition of its run. So summary.json has a checksum of itself and of the other results. One without it that fails the record of its own scenario is refused, unless its release had no records. The message names files that are missing or not verified.
- **Cost.** A summary of 0.4.0 that is restored over another run of its scenario needs its own `.spray-run`, or none. An unreadable summary of an interrupted run must be removed before a resume.
- **Test.** `DamagedSummaryTest`, `FourthReleaseTest.test_finished_results_are_verified`.
