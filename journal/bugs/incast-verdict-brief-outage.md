# An outage of 1 ns excused a timeout in the P4 verdict

Found by an independent test of the verdicts' fixes.

- **Symptom.** `single-path` writes through a silently dead plane time out after 5 ms, and P4 is `broken`. If the receiver's NIC was also down for 1 ns, P4 was `not_tested`.
- **Cause.** `has_excused_failure` accepted faults that cover all paths at any one instant.
- **Fix.** They must cover them for half of the timeout, which is the limit of `spray fuzz`. A crash still excuses at once.
- **Wrong guess.** I first let a delay count until its last packet arrives. Later packets overtake those, so a delay that has ended causes no timeout.
- **Test.** `test_only_a_long_outage_excuses_a_timeout` in `cli/verdict_test.py`.
