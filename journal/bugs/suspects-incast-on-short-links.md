# Mostly fixed: a healthy incast on short links names its receiver or its leaf

- **Found by** an independent test of the results, whose script was lost. A survey of incasts with trimming, 200 ns links, entropy labels and typical hardware reproduced it from 200 senders at 400 Gbit/s.
- **Symptom.** The receiver or some senders were `down`, or the receiver's leaf in plane 0 was `lossy`.
- **Cause.** The searches for trimmed packets around a loss, and the longest gap in a working port's arrivals, were multiples of the nominal round trip. That is below 2 us here, and the hardware adds up to 7 us.
- **Fix.** They use `DeliveryLog::get_reaction_time`, the longer of the two. Their sum was not tried: by calculation it would hide the 50 us outage of an incast's receiver on 1 us links.
- **Two more causes** showed in the same surveys. `is_silent` did not count trimmed headers as arrivals, which named a receiver whose log had overflowed. Without trimming, the senders of the receiver's own leaf can take all of a deep buffer until they react, which read as an outage of the other leaf in all planes.
- **Result.** On new seeds, 2 of 300 such incasts name something, against 10. On the seeds used for tuning, the longer margins cost 2 of 484 faults behind small buffers without trimming, and removed 7 wrong suspects there.
- **Those two** had one or two routes that lost a window in an overflow, which `is_refuted` took for an outage. Another 300 seeds had two more: the first burst lost over 20 consecutive headers in 0.1 us, which named the receiver's uplinks as `down`. Both are fixed, and no later seeds were run.
- **Tests.** `SlowIncastDiagnosisTest`.
