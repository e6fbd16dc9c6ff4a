# A sweep's disk estimate omitted files

- **Found by** an independent test.
- **How it showed.** A sweep passed the check, deleted the earlier one, and ran out of space.
- **Cause.** Each finished run kept a `.cluster/record`, of 4.9 MB for 400 steps. nodes.csv, iterations.csv and links.csv had no term.
- **Fix.** A sweep removes the record of a finished run: it holds the evidence for suspects, whose size the scenario does not predict. The other files have terms. A block with `every` counts only in the steps that post it; one such sweep was refused for 205 GiB, with 1.5 MB a run.
- **Cost.** If the summary.json of a sweep's run is removed, the run is recomputed from time 0.
- **Test.** `RunShapeTest`, `SweepDiskTest`.
