# Judging an incast took writes times faults squared

Script: `metrics-p4-quadratic-in-faults`. Found by an independent test of [the fix of P4](incast-verdict.md), which caused it.

- **Symptom.** 20,480 writes beside 800 dead links took 16 s, against 0.8 s in 0.2.0.
- **Cause.** For each write and each fault, the connection's capacity was computed over all its faults.
- **Fix.** Outages are listed once for each connection, and not at all if it keeps a path with all its faults at once. The script takes 0.7 s.
- **Cost.** A connection that does lose every path is still evaluated at each change of its faults. With 800 links that fail at different times and a paused receiver, one run took 9.2 s, against 5.8 s in 0.2.0.
- **Test.** `test_many_writes_beside_many_dead_links_are_judged_before_the_timeout` in `cli/verdict_test.py`. That the earlier code exceeds its timeout is extrapolated from the script's times.
