# Sizes in a list were read a thousand times too small or too large

- **Found by** an independent test of the results: `results/list-thousands-separator-with-unit`, `results/list-three-decimals-times-1000`.
- **Symptom.** `"1,024 kB"` was 1,024 bytes, and `341.333` in a comma-separated file was 341,333, with status 0.
- **Cause.** The test for ambiguity saw the unit as part of the number. And a size's mark was a decimal mark only before `000`.
- **Fix.** `NumberNormalizer` splits the unit off; with a unit, one mark before three digits is ambiguous. The same mistake was in files with other separators (`341,333` between semicolons, `341.333` between tabs). Such a number
  is now read by the separator's convention, and refused if the file's other numbers imply the other decimal mark, or if the reading is against the convention and no other number supports it.
- **Option not taken.** To refuse every `4.096` would refuse ordinary German spreadsheets.
- **What remains.** A semicolon file whose only number with a mark is a size such as `341.333` reads it as 341,333: nothing in it differs from such a spreadsheet.
- **Cost.** Some files that were read as their authors meant are now refused, such as `4,096` between semicolons with no other mark in the file.
- **Tests.** `WriteListTest.RefusesSizesWithTwoReadings`, `ReadsMarksInSizesAsTheFileUsesThem`.
