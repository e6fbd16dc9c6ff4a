# A space-separated list with an unnamed index column was read shifted

- **Found by** an independent test of the operator's tools: `operator-space-list-index-shift`. 0.2.0 has it too.
- **How it showed.** Under ` src dst bytes start_ns note`, the row `0 8 17 65536 0 ` ran as 17 bytes from NIC 0 to NIC 8, with status 0.
- **Cause.** Extra spaces are read as an alignment. The header lost its unnamed column and each row its empty cell, so their field counts matched.
- **Fix.** `UnnamedColumnDetector` also reads such a list with single spaces as separators. It refuses the list if every row fits that reading too, and a write differs.
- **Wrong guess.** That no aligned table fits both readings: 2 of 3,000 random ones of one to four rows did. A row whose cells stand under the header's names now causes no refusal, and none of those 3,000 is newly refused.
- **Tests.** `WriteListTest.RefusesExtraSpacesThatMayBeUnnamedColumns` and `AcceptsExtraSpacesWithOneReading`.
