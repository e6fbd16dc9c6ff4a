# The P4 verdict ignored competitors that a pause had delayed

Found by an independent test of the verdicts' fixes.

- **Symptom.** One host's eight writes are paused for 2 ms. Another host posts to the same receiver just afterwards and gets its equal share. P4 was `broken` at 8 times the fair share.
- **Cause.** `compute_fair_durations` served each write from its post on, so the paused ones had left the model when they really started.
- **Fix.** The model also runs with each connection suspended during its outages, and a write gets the longer of its two times. Its own outages are left out, since it has a separate allowance for those.
- **Not chosen.** The second model alone gives a write the whole port at the instant at which its competitors pause, which no receiver can know.
- **Test.** `test_fair_share_counts_writes_that_a_pause_delayed` in `cli/verdict_test.py`.
