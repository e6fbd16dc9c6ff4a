# A post reaches the drain time one window late

Fixed by [the replay of exact placements](../verdict-records.md). The rest is the earlier attempt.

- **Found by** [a comparison with the outside judge](../pairwise-drift-verdict.md).
- **Symptom.** Seed 16 of the pairwise all-to-all is `broken` at 0.79, where `pace_judge.py` gives 0.98.
- **Cause.** A receiver's leaf learns of a post in the next window. Slots were judged at once, with a drain time that was too short.
- **A fix that was undone (bcc58e2).** Each sample also has the incoming drain times after its notices, for each eighth of a round trip, and they raise the past drain time.
  A receiver keeps its placed bytes for each slot, and is judged one round trip later. Seed 16 is `held` at 0.91. Seed 8 stays `broken` at 0.80 (outside judge: 0.79).
- **Check.** 240 random jobs with a failure: 60 of `survey_recovery.py`, 60 rings, and 120 all-to-alls with a `window` or late posts. Of the last, 31 changed their score and one its verdict,
  from `broken` to the outside judge's `inconclusive`. The worst underestimate among the 31 fell from 0.15 to 0.07.
- **Failed first.** Holding the raised drain time until the next sample turned one right `broken` into `held` (0.851). It now falls as fast as the backlog can drain.
  Also, a window that repeats after a save lost its notices' drain times, which `DeterminismTest` showed.
- **Cost.** 64 bytes in each round's status and command, and 40 bytes for each receiver and slot of a round trip. The wall time was not measured.
- **Open.** In 5 of those 31, `spray` gives `held` before and after the fix, at 0.94 to 1.24, and the outside judge `broken`, at 0.04 to 0.79. In the two that were traced, the outside judge's
  window owes 100 to 102 packets and ends about when a new write's first packets arrive. Presumably the sampled drain time owes slightly less, so that the window extends into that write. In one such run that an independent test traced, the outside judge was wrong: it owed 229 packets of a backlog of about 8. No fix was tried. `KnownIssuePaceTest` is expected to fail.
- **Why it was undone.** An independent test found that a checkpoint in the round in which a failure ends then changed its score, such as from 1.21 to 1.12: a save judges the period's last slots before the next sample raises their drain time.
  Output that depends on checkpoints is worse than a rare false `broken`. Passing the last sample to the leaves before a save may repair that; there was no time to test it.
- **Test.** `SlowKnownIssuePairwiseTest`, expected to fail.
