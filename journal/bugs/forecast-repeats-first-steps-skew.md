# A long forecast gave every step the first one's hot hosts

Found by an independent test of 0.4.0.

## Symptom

With `skew`, a dead port cost 0 minutes of capacity on one NIC and 43.4 on another, where both lose about 2.8.

## Cause

Above 50 million writes, step 0 stood for all.

## Fix

Each of up to 4,096 slices of the job has another step's traffic, and the interval includes their spread. A sample is compared with the ideal time of its own traffic. The NICs get 2.6 and 2.7 minutes.

## Test

`TimelineTest.SlowLongJobHasTheSkewOfManySteps`.
