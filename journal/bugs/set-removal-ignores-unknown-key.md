# `--set fault.0.duraton=` was accepted

- **Found by** an independent test of the results: `results/set-removal-ignores-unknown-key`.
- **Cause.** A removal appended the missing key and erased it, before anything checked keys. `fault.2=` with two faults did the same.
- **Fix.** The table remembers the absent key, and its reader checks it with the others. The removal of an absent element is refused. To refuse every absent key would break a sweep that removes an optional key.
- **Test.** `ParserTest.ARemovalNeedsAKnownKeyOrAnExistingTable`.
