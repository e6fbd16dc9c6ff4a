# A rejected write timed out if its planes returned nothing

- **Found by** an independent test of the clients: seed 7117 of the UDP fault campaign, where seven planes corrupt what the receiver sends.
- **Wrong guess.** That the queries missed the one good plane. With queries on every plane it still failed in one run of two.
- **Cause.** A packet trace showed 180 query replies in the last second, and a cumulative sequence that stood at a rejected write. Only the ACK of the data carried the rejection, and it retraces the data's plane.
- **Fix.** The reply to a query carries the rejection too. The seed then passed 8 of 8 runs.
- **Test.** `HostNetworkTest.AQueryLearnsOfARejectionWhoseAcksAreLost`.
