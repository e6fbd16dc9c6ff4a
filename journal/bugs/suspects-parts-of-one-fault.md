# suspects.csv named the parts of a dead plane or leaf

- **Found by** an independent test of the results: `results/known-C1-suspects-brief-plane-outage`. A plane that was silently down for 300 us under uneven traffic gave 9 healthy leaves and hosts, and not the plane.
- **Cause.** The likelihood takes events to be proportional to a component's nominal traffic. Each connection, however, loses about one window when it starts, and then avoids the plane. The events are bursts on single
  links and leaves, which explain them better than the plane does. A host's traffic in an epoch was also taken from the whole fabric's, so its bursts looked even less likely.
- **Fix.** `common_causes.cpp` uses the evidence that the likelihood lacks: what was delivered. Several faults become a component on their routes if less than a fifth of its sampled traffic at that time arrived past them.
  A host's traffic is estimated from its own stripes.
- **What failed.** Any component on the routes as a cause: with three leaves it added links to a dead spine's candidates, so a cause must be no narrower. A wider candidate under the same threshold as a merge made a
  link under entropy labels ambiguous with its leaf; no candidate at all lost 4 found faults in 400 overlapping runs. A candidate now needs no unaffected stripe.
- **Tests.** `SuspectsTest.test_brief_plane_outage_under_uneven_traffic_names_the_plane`, and `test_dead_ports_of_a_working_leaf_stay_separate` for the opposite error.

## All fixes of the suspects together

`survey_suspects.py`, 400 seeds, with the earlier and the later inference on the same evidence: precision / recall. Both sets led to small changes, so neither is fully untuned; before those of the second set,
its brief faults had a recall of 0.887.

| First seed | Inference | Lasting | Brief | Overlapping | Healthy runs with a suspect |
| --- | --- | --- | --- | --- | ---: |
| 7100001 | Earlier | 0.978 / 0.963 | 0.966 / 0.895 | 0.967 / 0.905 | 2 of 187 |
| 7100001 | Later, without the changes of the second set | 0.980 / 0.963 | 0.972 / 0.895 | 0.988 / 0.915 | 0 |
| 7200001 | Earlier | 0.981 / 0.957 | 0.944 / 0.891 | 0.951 / 0.897 | 1 of 215 |
| 7200001 | Later | 0.986 / 0.957 | 0.972 / 0.893 | 0.966 / 0.907 | 1 |

The earlier program, with its own transport, gave 0.981 / 0.964, 0.953 / 0.890 and 0.960 / 0.898 on the second set, and no suspect in a healthy run.
