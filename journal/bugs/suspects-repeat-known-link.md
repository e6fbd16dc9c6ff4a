# A known slow link was listed again, among healthy candidates

- **Found by** `SlowSuspectsTest.test_names_exactly_the_five_bad_links`, after a change of the transport's timing.
- **Cause.** A burst of late packets in one step had three candidates, among them the slow link. A source joins a fault that is among its candidates only if that fault was found first. The later test for redundant faults
  looked only whether the other fault's candidates hold this one.
- **Fix.** It looks both ways.
- **Test.** That test, unchanged.
