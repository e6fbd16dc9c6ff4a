# Writes that had failed made a later incast `held`

- **Found by** an independent test of the operator's tools: `operator-p4-held-behind-failed-writes`.
- **How it showed.** An incast at 3.64 times the fair share was `held` at 0.26 after long writes to its receiver had ended with a crash.
- **Cause.** The fluid model served the whole size of each write that had placed a packet.
- **Fix.** A write leaves the model when it fails. The ideal time of its connection had the same mistake, and omits it.
- **Test.** `test_write_that_has_failed_excuses_no_miss` in `cli/incast_contention_test.py`.
