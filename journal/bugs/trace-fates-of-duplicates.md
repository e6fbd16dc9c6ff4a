# A trace's fates differed from the summary under duplication or corruption

- **Found by** an independent test of the fate of trimmed headers, in 12 of 250 random runs.
- **How it showed.** With `duplicate`, 24 `trimmed` fates for 21 trims, and beside a pause 382 losses for 408.
- **Causes.** The guess was that a journey has one fate, whereas the summary counts events. That is one of three:
  - A duplicate had no event of its own. Its hops joined the original's journey or began another, and the copy of a trimmed header looked like a second trim.
  - The summary counts a loss only for intact data, which the trace could not tell from corrupt data.
  - The summary was wrong too: a corrupt packet that a stopped host discarded counted for both faults.
- **Fix.** Each hop event carries the summary's own predicate, and a duplicate starts its own journey. Each mark of `data` is now one count.
  A packet that is corrupted and then trimmed has both marks, and the later fate.
- **Test.** `TraceFateTest`.
- **Check.** In 250 random runs with duplication, corruption, loss and stopped hosts, the marks equal the summary in all.
