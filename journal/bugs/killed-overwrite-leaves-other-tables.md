# A killed overwrite left a sweep's tables beside a forecast

- **Found by** an independent test.
- **How it showed.** After `--resume`, sweep.csv and sweep.html described runs that were gone.
- **Cause.** They were removed last, and only with `--overwrite`.
- **Fix.** They go with the replaced runs, while the record still says that the overwrite is unfinished.
- **Test.** `ForecastResumeTest.test_it_completes_the_overwrite_of_a_sweep`.
