# Under heavy loss a write took 20 times its ideal time

- **Found by** an independent test.
- **How it showed.** With 95% loss on every link of a NIC, 8 MB took 26 to 37 ms, where the surviving packets need 1.6.
- **Cause.** Only one ACK in 20 arrived. The sender retransmitted what was placed, and was silent for most of the time.
- **Fix.** After a probe that asks for copies, the receiver sends its ACKs on up to eight planes while duplicates arrive. The write takes 6 to 12 ms.
- **Test.** `RegressionTest.WriteUnderHeavyLossTakesAtMostTenTimesItsIdealTime`.
