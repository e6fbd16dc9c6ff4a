# A run's own scenario.toml was refused

- **Found by** an independent test.
- **How it showed.** With over 256 stragglers, and with drawn faults after day 30.
- **Cause.** The limit on a key's depth counted the periods of a line's numbers. `at` was limited to 30 days, but a process draws until the job's end.
- **Fix.** Both are fixed in the parser, so stored files load: periods count along the path of nested keys, and `at` may reach the job's end.
- **Test.** `LimitsTest`.
