# A truncated throughput.csv of 0.1.0 or 0.2.0 was accepted

- **Found by** a review of the project's records.
- **How it showed.** Without writes.csv, `--resume` accepted a file without its last rows that 0.3.0 refused.
- **Cause.** The store's redesign dropped the bounds from the scenario's writes and from report.html.
- **Fix.** They are back. Those releases stored no total of failed writes' partial placements, so their files still count as not verified.
- **Test.** `ReleasedLastRowTest`, with the cases of 0.3.0.
