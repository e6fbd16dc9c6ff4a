# Mostly fixed: overflows of small buffers excused a flapping or lossy link

- **Found by** an independent test of [the fix for small buffers](suspects-small-buffers-without-trimming.md).
- **Symptom.** With 32 KiB buffers, no trimming and typical hardware, a link that flaps or drops 50% was not named. A survey then showed a dead spine missed on 200 ns links.
- **Causes.** `is_cable_skew_overflow` excused four times the losses of all other planes together. `shows_overflow` took marks from [a span that was widened for trimmed incasts](suspects-incast-on-short-links.md).
- **Fix.** The other planes must lose twice as many packets as the component, and the wider span applies only with trimming.

| 1,500 runs with one fault and no trimming, used for tuning | Wrong suspects | Missed faults |
| --- | ---: | ---: |
| Before the fix for small buffers | 372 | 232 |
| With it | 142 | 284 |
| Twice the losses required | 148 | 258 |
| And the shorter span (chosen) | 173 | 251 |
| No cable rule, wider span | 305 | 235 |

- **Failed.** Four times the losses, as against twice, found 3 more faults and added 15 wrong suspects. The link's own loss rate does not separate the cases: healthy long links lose up to 87% of their packets.
- **Open.** About 2% of these runs miss a fault that was named before the rule. It stays, because it removes far more wrong suspects (`KnownIssueSuspectsTest`).
- **Tests.** `SmallBufferFaultTest`.
