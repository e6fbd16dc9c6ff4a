# Loss tests filled a slow return path

- **Found by** an independent test of [the loss test](lossy-plane-forgotten.md).
- **Symptom.** Later steps of a 15-to-1 incast into a NIC that transmits at 100 Mbit/s took 3 to 6 ms instead of 0.4 to 0.7.
- **Cause.** Late ACKs make ports in many planes look lossy. Each sender tested each of them, and the replies filled the slow links.
- **Fix.** No test starts if more planes are lossy than new data would avoid, since the penalty then has little use. The steps take about 0.5 ms.
- **Cost.** With several lossy planes, or fewer than eight planes, a penalty expires in idle time again. Of 60 random jobs with lossy ports, the worst is 5% slower.
- **What failed.** Applying the limit on the peer's senders to local ports too changed nothing. Allowing up to half of the planes left 1.9 ms.
- **Test.** `LaterStepTest.LossTestsDoNotFillASlowReturnPath`.
