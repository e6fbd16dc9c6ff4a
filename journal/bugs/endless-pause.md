# A pause without a duration left the run stuck

- **Found by** the project's own record, and shown by `transport/known-A7-endless-pause`: status 3, and no write had a status.
- **Cause.** A paused host runs no timer, so its own writes never ended.
- **Fix.** The parser resolves an endless pause to a crash, which no peer can tell from it. To refuse it would have refused stored scenarios that finish, such as one that pauses a host that only receives.
- **Changed tests.** Two tests used this bug to get a stuck run. They now set the fault's kind after parsing, and assert the same.
- **Test.** `ClosedFormTest.AnEndlessPauseFailsTheHostsWrites`.
