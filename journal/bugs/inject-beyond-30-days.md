# A fault injected after day 30 made scenario.toml invalid

Found by an independent test of the cluster (`cluster/inject-beyond-30-days`): `spray inject` succeeded, and `spray check` refused the output's `at`.

**Cause.** Owners delay a fault to the current time without a bound, and a scenario limits `at` to 30 days.

**Fix.** The owners drop a directive whose fault would start after that limit, and the command ends with status 2. A higher limit was rejected:
a start near day 105 plus a duration or a flap period of 30 days overflows the clock.

The coordinator recognised a replay's repeated report by the number of faults before it. A refusal does not change that number, so its repetition
would have answered the next request. Reports now carry the request's number.

**Tests.** `InjectionTest.AFaultBeyondTheLimitOfAScenarioIsRefused` and `AFaultMayStartAtTheLimitOfAScenario`.
