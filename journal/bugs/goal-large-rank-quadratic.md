# One large GOAL rank slowed every later one

- **Found by** an independent test.
- **How it showed.** A scatter to 200,000 ranks took 28 s.
- **Cause.** Assigning `{}` to the table of labels kept its buckets, and cleared them for each rank.
- **Fix.** Each rank gets a new table: 2 s.
- **Test.** `InputLimitTest.test_one_large_rank_does_not_slow_the_later_ones`.
