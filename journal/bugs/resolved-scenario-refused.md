# A run's own scenario.toml was refused

- **Found by** an independent test of the results: `results/resolved-scenario-refused`.
- **Cause.** `after` is written on one line, and the guard against deeply dotted keys counted the periods in its 80 names.
- **Fix.** The guard skips strings and comments. Writing one name a line, as suggested, would have left the files of earlier runs refused.
- **Test.** `ParserTest.PeriodsInStringsAndCommentsHaveNoLimit`.
