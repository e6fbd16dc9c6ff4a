# A title that names two columns was taken for a list's header

Script: `inputs-title-with-column-names-refused`. Found by an independent test of the operator's tools. 0.2.0 has it too.

- **Symptom.** `# src and dst are NIC ids` above a correct header gave status 2.
- **Cause.** The first line with two column names was the header.
- **Fix.** Its error is kept until a line with two numbers, so that no row is dropped as a title, and is raised only if no header came by then. A line with all four names is a title if a header follows it directly.
- **Wrong guess.** I first required four numbers. An independent test of the fix showed that rows under `src,dst,bytes` were then dropped if a complete header followed (`v2-cluster-list-drops-rows-above-second-header`).
- **Test.** `WriteListTest.ATitleMayNameColumns`.
- **Third attempt.** That refusal also met a title with a date and a time (`v3-list-title-with-two-numbers-refused`). A line is now a row if it has numbers under two of the partial header's named columns, or three numbers anywhere; a date or a time is no number.
  The first condition alone would drop the rows of a header with another separator, or with spaces in a name. A later title with three plain numbers is still refused, with the line.
  Tests: `ListTitleTest` in `cli/list_input_test.py`, `WriteListTest.TellsLaterTitlesFromRowsOfAPartialHeader`.
