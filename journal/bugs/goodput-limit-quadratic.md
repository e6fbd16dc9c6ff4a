# The goodput limit took time in the square of the faults

Script: `suspects-goodput-limit-quadratic-in-faults`. Found by an independent test of the suspects' fixes. 0.2.0 has it too.

- **Symptom.** With 256 hosts and a fault process of NIC links, four times the faults took 18 times as long. The fault rate is far above a real one.
- **Cause.** For each NIC's window, `GoodputLimit::compute_allowed_size` stopped at each change of any fault in the step, and scanned all faults there.
- **Fix.** Each receiver keeps the faults on its own and its senders' paths, and a cached segment's end replaces the scan.
- **Measured**, once each, in CPU time on a loaded machine. The script: 0.5 s, then 1.8 s. A permutation of 4 MB beside 9,193 faults: 264 s before and 1.9 s after, with the same summary.json.
  An all-to-all, where every fault is on a sender's path: 3.3 s with 2,316 faults and 11.5 s with 9,136.
- **Test.** `SlowManyFaultsTest` in `cli/run_cost_test.py`. Its scenario takes 4 s, and had not finished after 330 s without the fix.
