# A sweep's table and page had different medians

- **Found by** an independent test of the results: `results/sweep-median-differs`.
- **Cause.** Of an even count, the table took the upper middle value, and the page the lower.
- **Fix.** The table uses the nearest rank, as the page does.
- **Test.** `test_the_median_of_two_runs_is_the_lower_as_on_the_page` in `cli/commands_test.py`.
