# The goodput limit takes time in the square of the faults

- **Found by** an independent test of the suspects' fixes.
- **Symptom.** With 256 hosts and a fault process of NIC links, four times the faults take 18 times as long: 0.6 s, then 10.9 s, as in 0.2.0. With 1,475, 2,860 and 5,652 faults: 1.6 s, 4.8 s and over 20 s.
  The fault rate is far above a real one. A larger case took 38 s to obey SIGTERM.
- **Cause.** `GoodputLimit::compute_allowed_size` calls `get_next_change`, a scan of the fault list, at each change of a fault, for each NIC's interval. The two take 62% and 18% of a profile.
- **Open.** No fix has been tried.
- **Test.** None. The results are right, and the tests of run cost detect a defect only by a timeout of 300 s, which an expected failure would spend in each run.
