# A list that was aligned with repeated tabs was read with shifted columns

- **Found by** an independent test of the operator's tools, as a lead.
- **How it showed.** With two tabs after `bytes` in the header and one after a size of eight digits, that row took `start_ns` from the next, ignored column. Two tabs after a short label moved an id into `src`. There was no message.
- **Cause.** Each tab ends a cell, and an ignored column absorbed the shift, so the field count did not show it.
- **Fix.** `ShiftDetector` also reads a row with repeated tabs merged. If that gives another write, the list is refused when some row has another field count than the header, or this row has a value in an unnamed column.
- **Rejected.** Merging the tabs: a spreadsheet saves an empty cell that way, so that would shift its rows instead.
- **Limit.** An aligned file is read as a spreadsheet's if every row has exactly the header's field count, and no value is in an unnamed column. A spreadsheet saves the same bytes for the other reading.
- **Tests.** `WriteListTest.RefusesRepeatedTabsThatMayAlignColumns` and `ReadsEmptyCellsBetweenTabs`.
