# Open: the P4 verdict ignores competitors that a pause has delayed

Found by an independent test of the verdicts' fixes.

One host's eight writes are paused for 2 ms. Another host posts to the same receiver just afterwards, gets its equal share, and P4 is `broken` at 8 times the fair share.

`compute_fair_durations` serves each write from its post on, so the paused ones have left the model when they really start. Lead, not tried: a write enters the model only while it has a path.

Expected failure: `KnownIssueVerdictTest.test_fair_share_counts_writes_that_a_pause_delayed`.
