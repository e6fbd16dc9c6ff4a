# `spray check` seemed to undercount connections

- **Found by** an independent test, as a lead without a scenario.
- **How it showed.** For an all-to-all of four NICs with a host crash between steps, `check` prints "at most 12" and summary.json has 15 `connections`, as in 0.2.0. Without the crash it has 12.
- **Cause.** `check` bounds the pairs of NICs. The summary counts each opening, and a restarted host opens its connections again. None of 3,706 random jobs without a crash exceeded the bound.
- **Fix.** Both counts are right, so no code changed. docs/outputs.md states the difference.
