# A late incast cost time in proportion to writes times faults

- **Found by** an independent test of the [second judgement](incast-verdict-leaf-capacity.md), which caused it: `verdicts-p4-time-of-writes-by-faults`.
- **How it showed.** Beside an all-to-all of 256 NICs and loss on 2,048 links, a step with a late incast took 31 s, and 1.6 s before that change.
- **Cause.** Each competing write scanned all faults to learn whether they cover its paths.
- **Fix.** `FaultCoverage` keeps one result for writes between equivalent NICs across the same starts and ends of faults. The job takes 2.0 s.
- **Limit.** Faults that target most NICs singly, or start at hundreds of times within a step, leave few results to reuse.
- **Test.** `FaultCoverageTest.ReusesOnlyEqualResults` compares with the direct computation and counts the results.
