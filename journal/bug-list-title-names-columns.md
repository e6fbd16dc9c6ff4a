# A title that names two columns was taken for a list's header

Script: `inputs-title-with-column-names-refused`. Found by an independent test of the operator's tools. 0.2.0 has it too.

- **Symptom.** `# src and dst are NIC ids` above a correct header gave status 2.
- **Cause.** The first line with two column names was the header.
- **Fix.** Its error is kept until a line with two numbers, so that no row is dropped as a title, and is raised only if no header came by then. A line with all four names is a title if a header follows it directly.
- **Wrong guess.** I first required four numbers. An independent test of the fix showed that rows under `src,dst,bytes` were then dropped if a complete header followed (`v2-cluster-list-drops-rows-above-second-header`).
  A later title with two numbers is thus still refused, with the line.
- **Test.** `WriteListTest.ATitleMayNameColumns`.
- **Open.** That refusal also meets a title with a date and a time (`v3-list-title-with-two-numbers-refused`): `KnownIssueListTitleTest`. Lead: require numbers under the partial header's named columns.
