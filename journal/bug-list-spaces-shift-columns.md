# A space-separated list was read with shifted columns

Script: `inputs-space-separated-columns-shift`. Found by an independent test of the operator's tools. 0.2.0 has it too.

- **Symptom.** Under `src dst start_ns bytes note`, `64 MiB` was 64 bytes with the note "MiB". An empty cell in an ignored first column moved each number one column to the left. Both gave status 0.
- **Cause.** Shifts were looked for only between commas, and a row may omit its last ignored cells.
- **Fix.** Between spaces, a unit after `bytes` or `start_ns` is refused, `65 536` gets the check of `65,536`, and a row must be complete if an ignored column precedes a used one.
- **Second attempt.** An independent test of the fix (`v2-cluster-list-spaces-still-shift`) found that `2,5 us` passed, and that `4096 B` and the NIC ids `1 200` were refused in rows with one reading. Those are fixed.
  Its complete rows with `65 536` under two columns are read as the header says, as between commas; the manual states that.
- **Test.** `WriteListTest.SpacesShiftNoColumn`.
