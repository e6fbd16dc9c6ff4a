# Fixed: a healthy 512-to-1 incast names its receiver or a spine

- **Found by** an independent test of the core: `core-healthy-incast-names-receiver-down`.
- **Cause.** On two planes, the queries of senders that start at different times occupy the receiver's ports for longer than [the fixed limit](suspects-trimmed-incast-outage.md) of `has_own_overflow`. On eight planes, a few routes are silent for a moment.
- **Fix.** The limit grows by one control packet for each lost stripe, if those losses began before the gap in the arrivals. In the real outages the gap came first. With trimming, fewer than 16 outage events toward one receiver name nothing if the log explains them.
- **Result**, on new seeds. Healthy staggered incasts with a suspect: 10 of 80 to none. On eight planes: 3 of 80 to none. Missed outages of the receiver: 10 of 80 to 11.
- **Failed.** The kinds of declared loss do not separate the two on two planes. Comparing the spine's losses with the receiver's removed none of five wrong suspects.
- **Tests.** `SlowIncastDiagnosisTest`.
