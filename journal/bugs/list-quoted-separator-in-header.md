# A comma in a quoted column name hid a list's header

- **Found by** an independent test of the simulator, as a lead.
- **How it showed.** A list with semicolons whose first column was named `"note, x"` was refused.
- **Cause.** The first separator character of the line counted, even inside quotes.
- **Fix.** Quoted names are skipped.
- **Test.** `WriteListTest.SavedVariantsEqualTheCleanFile`.
