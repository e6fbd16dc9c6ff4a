# A probe on a delayed plane set min_rtt after the write had ended

- **Found by** `DegradedPlaneIncastTest.test_late_probe_reply_does_not_set_min_rtt`, once route checks had changed its timing.
- **How it showed.** One write of the next step waited 16 ms, where the others took 0.2.
- **Cause.** A write's last ACK started the measurement, and advertised the only timely plane as throttled. No later answer could show that the reply had been overtaken.
- **Fix.** A reply above twice the data sample that started its measurement is ignored, since a probe passes the queues.
- **Test.** `MinRttReplyTest.IgnoresAReplyThatIsMuchSlowerThanTheData`.
