# One loss made a core suspect without end

- **Found by** reading the code.
- **How it showed.** In no measured run. Until its next loss on any core, a NIC kept its retransmissions off that core, and a probe reply through it could hold a healthy link down.
- **Cause.** Only the insertion of an entry removed the expired ones, and `CoreHealth::find_suspect_planes` did not compare the time.
- **Fix.** It does.
- **Test.** `CoreHealthTest.OneLossMakesACoreSuspectForALimitedTime`.
