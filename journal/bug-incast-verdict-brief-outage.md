# Open: an outage of 1 ns excuses a timeout in the P4 verdict

Found by an independent test of the verdicts' fixes.

`single-path` writes through a silently dead plane time out after 5 ms, and P4 is `broken`. If the receiver's NIC is also down for 1 ns, P4 is `not_tested`. The run still exits with 1.

`has_excused_failure` accepts faults that cover all paths at any one instant. Lead, not tried: excuse a timeout only if the time without a fault-free path is a large part of it.

Expected failure: `KnownIssueVerdictTest.test_brief_outage_does_not_excuse_a_timeout`.
