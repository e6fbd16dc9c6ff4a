# A lossy plane was forgotten between steps

- **Found by** an independent test of the operator's tools.
- **Symptom.** Beside a plane that drops 5%, steps of 1 MiB that are 300 ms apart took 41 to 47 us, against 22 with the plane dead.
- **Cause.** A port's penalty expired during the idle time, in which no packet could renew it.
- **Fix.** Such a penalty ends only if 128 probes through the port are all answered. They are spread over the NIC's traffic, since a burst from each sender of an incast would have priority over the data.
- **Result.** 22 or 23 us from the fifth step on. At 2% loss, 22 to 25 us from the eleventh, against 40 to 48. With entropy labels and 5%, 24 us from the twelfth, against 41 to 49.
- **Cost.** Short writes use a repaired plane two steps later, and take 22 or 23 us instead of 21 until then. If all of a NIC's ports drop 5%, none can be avoided, and the mean step took 48 us instead of 47.
- **Survey.** 294 random degraded components under six steps: 18 runs are over 2% faster, by up to 31%, and 3 slower, by up to 4%. This includes the [fix for one-way failures](one-way-failure-retires-port.md).
- **What failed.** The first version tested every lossy port. An all-to-all beside a corrupting leaf took 708 us instead of 689, a permutation beside a leaf at 1 Gbit/s up to 1,054 instead of 818, and one step of an incast into such a port 6.9 ms instead of 3.1. Ports with an excess delay, and peers with many senders, are therefore not tested. A limit on the NIC's own count of penalties did not help the incast, whose senders have one each.
- **Wrong guess.** I thought that the NICs must share what they learn. [The earlier attempt](gray-link-stays-in-use.md) only slowed the expiry.
- **Open then,** and [fixed since](../loss-tests.md). A link's hold-down still ends during idle time. Beside a spine that drops 30%, the same steps take 32 to 36 us, against 21 without a fault.
- **Tests.** `LaterStepTest.LossyPlaneIsStillAvoidedAfterIdleTime` and `RepairedLossyPlaneIsUsedAgain`. 
