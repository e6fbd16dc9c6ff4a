# A resumed forecast mixed two releases' samples, or refused its own comparison

Found by an independent test.

## Symptom

A forecast of 0.4.0 said 231 us after `--resume`, and a new one 81.5 us. With `--set KEY=A,B`, or with more `--samples` of a comparison, the resume was refused as another scenario.

## Cause

A finished sample was kept whenever this release drew the same steps, although a forecast subtracts samples from each other and the transport had changed. And the runs are numbered across the combinations, but only a sample of the same combination was moved aside.

## Fix

A sample of any of the forecast's combinations goes to `replaced-N/` unless both its scenario and its release are the expected ones.

## Test

`test_resume_replaces_a_sample_of_another_release`, `test_resume_of_a_comparison_replaces_the_samples_of_other_combinations`.
