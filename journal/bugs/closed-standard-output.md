# A closed standard output failed a finished run

- **Found by** independent tests of the operator's commands and of the cluster: `operator/closed-stdout-fails-finished-run`, `cluster/closed-stdout-status`.
- **Cause.** Only a closed pipe was excused. The descriptors 0 to 2 were not reserved either, so an output file could take one and receive the log.
- **Fix.** `main` opens /dev/null on each closed one.
- **Test.** `test_closed_standard_descriptors_do_not_fail_a_run` in `cli/run_test.py`.
