# A paused peer's client exited once behind a rejecting firewall

Found by an independent test. Open, and not traced.

With the standing connection to the liveness port blocked, and a firewall that rejects by ICMP, the client of a paused peer exited with status 1 before its timeout. Its output was not captured.
It did not repeat in 162 and 124 further runs, so it has no expected failure, and it may have been the test's set-up.

The same review showed that the standing connection had taken the liveness probe and the single refusal out of three tests. Two of them now block that connection. The third, a rejected probe, is this case, and has no test.
