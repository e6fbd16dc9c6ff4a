# Partly fixed: loss in every plane took minutes, and named healthy links

- **Found by** an independent test of the results, as a regression from 0.2.0.
- **Symptom.** A ring of 16 hosts with 7 MiB writes and 30% silent drop in all 8 planes took 211 s, against 7 s in 0.2.0, and named 62 healthy components as `down`. At lower rates it named nothing.
- **Causes.**
  1. `find_outages` searched a component's whole log again after each run of losses, and random loss has thousands of runs.
  2. Retransmissions made the log about 30 times as long as planned.
  3. `is_outage` bounds the background loss rate at 60%, and four lossy links lose 76%.
  4. A component was named only if it stood out from the other planes.
- **Fix.** One pass lists each component's runs, and each is searched again only within its own span. The log is thinned by its keys to about 131,000 stripes. `is_random_loss` measures the rate beside a run.
  `find_uniform_losses` names each plane, or each plane's switch or link of one index, if most logged losses are unexplained and no narrower component has four times the rate of the rest. `remove_similar_parts` removes the links that senders avoided by chance.
- **The threshold.** In 1,600 healthy runs, congestion left at most 33% of its losses unexplained, where at least 12 had no narrower source. Half is required.

| Analysis of that ring, on a loaded machine | Time |
| --- | ---: |
| With `is_random_loss`, and the search split at each run | 30 s |
| With one pass for the runs | 13 s |
| With the thinned log | 1.5 s |

| New seeds | Wrong suspects | Missed faults |
| --- | ---: | ---: |
| 100 runs with 0.1 to 30% loss in most or all planes | 108 to 16 | 456 to 130 |
| 300 runs with a faulty NIC, host, link, or switch index in several planes | 20 to 15 | 118 to 81 |
| 900 runs of `survey_suspects.py` | 39 to 38 | 113 to 114 |

- **Failed.** Splitting the search at each run stays quadratic, because equal scores make the first run the best. Calling every component with independent losses `lossy` gave 11 more wrong symptoms in 2,600 runs, so that applies only to those that the log revealed.
  Ignoring the routes of all candidates hid seven of eight planes: false suspects had their plane as a candidate.
- **Undone.** `find_uniform_losses` and `remove_similar_parts` [caused worse errors](suspects-uniform-loss-regressions.md), and the second table includes them. Cause 4 has [a later fix](suspects-uniform-loss.md).
- **Tests.** `BackgroundLossTest`.
