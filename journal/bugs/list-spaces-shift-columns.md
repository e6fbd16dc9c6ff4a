# A space-separated list was read with shifted columns

Script: `inputs-space-separated-columns-shift`. Found by an independent test of the operator's tools. 0.2.0 has it too.

- **Symptom.** Under `src dst start_ns bytes note`, `64 MiB` was 64 bytes with the note "MiB". An empty cell in an ignored first column moved each number one column to the left. Both gave status 0.
- **Cause.** Shifts were looked for only between commas, and a row may omit its last ignored cells.
- **Fix.** Between spaces, a unit after `bytes` or `start_ns` is refused, `65 536` gets the check of `65,536`, and a row must be complete if an ignored column precedes a used one.
- **Second attempt.** An independent test of the fix (`v2-cluster-list-spaces-still-shift`) found that `2,5 us` passed, and that `4096 B` and the NIC ids `1 200` were refused in rows with one reading. Those are fixed.
- **Third attempt.** Complete rows with `65 536` under two columns were still read as 65 bytes: the refusal needed a row with text in the ignored column, and looked only at a column after all used ones.
  Between spaces such a row is now refused unless other rows show that it has one reading, for each ignored column that follows a used one.
  An independent test (`operator-list-shift-with-fraction-or-unit`) also found that a displaced `2.5` or `024 KiB` counted as text, between commas too. Any quantity now counts as a number.
- **Cost.** A space-separated list in which every row looks like `0 9 64 100 7` is refused; the message suggests commas.
- **Limit.** Under `id src dst bytes start_ns`, `1 9 65 536 0` is read as the header says, also if the `id` was meant to be empty. A refusal would meet every indexed list of 512-byte writes.
- **Tests.** `SpacesShiftNoColumn`, `RefusesAGroupedNumberThatCompletesItsRow` and `OtherRowsShowThatTwoNumbersAreNotGrouped` of `WriteListTest`.
