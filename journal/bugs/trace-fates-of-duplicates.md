# A trace's fates differ from the summary under duplication or corruption (open)

- **Found by** an independent test of the fate of trimmed headers, in 12 of 250 random runs. The four that were rerun differed before that change too.
- **How it showed.** With `duplicate`, 24 `trimmed` fates for 21 trims, and beside a pause 382 losses for 408. A packet that is corrupted and then trimmed counts in `dropped_by_faults`, but has only the later fate.
- **Likely cause,** not verified. A trace has one fate for each journey, and the summary counts events.
- **No fix was tried.**
- **Test.** `KnownIssueTraceFateTest`.
