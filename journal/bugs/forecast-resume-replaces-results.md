# A forecast's resume replaced finished tables

- **Found by** an independent test.
- **How it showed.** `--resume` with another `job.checkpoint_period` exited with 0, and turned 105 ms into 2.93 s. Without the `run-N`, any scenario was accepted.
- **Cause.** Only the samples identified a forecast, and its tables never counted as the only copy of a result.
- **Fix.** The record has a checksum of each combination's resolved scenario, fault classes and duration, and a resume refuses another. Like a sweep's, the tables are deleted only if every run that they count is there. A sample that differs only in its steps and faults moves to `replaced-N/`, so another release can continue the forecast.
- **Cost.** 0.4.0 stored no such checksum. The first fix compared only its samples' seed, fabric, transport and traffic, and an independent test resumed one with another duration. Now the duration, the fault count and the worst incidents of its forecast.json are compared too. Other `[job]` keys leave no evidence, so its tables are always kept.
- **Test.** `ForecastResumeTest`, `FourthReleaseTest.test_no_resume_deletes_a_forecasts_files`.
