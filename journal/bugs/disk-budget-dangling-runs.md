# A sweep's disk budget pointed into a reallocated vector

- **Found by** an independent review.
- **How it showed.** It was found in the code: a forecast that is refused a run's name in a later round has already appended that round.
- **Cause.** `DiskBudget` kept pointers to the resumed runs.
- **Fix.** It keeps their indices.
- **Test.** `DiskBudgetTest.TheSweepMayGrow`.
