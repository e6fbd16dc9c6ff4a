# P4 was `broken` for overlapping writes on a healthy fabric

- **Found by** an independent test of incasts.
- **Symptom.** 8 senders of 64 writes to one buffer each had a p99 of 19.5 times the fair-share time, with no loss.
- **Cause.** Such a write waits for the previous one's completion, which the fair-share time ignored.
- **Fix.** The ideal time of the write starts when the previous one could have completed. The ratio is 1.16. Runs without `overlap` are unchanged.
- **Test.** `OverlappingWriteTest` in `scenarios/runs/incast_test.py`.
