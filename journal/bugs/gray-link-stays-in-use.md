# Some gray links stay in use (open)

Script: `transport/known-B7-gray-link-in-use`. The project's own case table had flagged it. An independent test of the operator's tools added the third case.

| Case | Measured | Tried | Why it is not kept |
| --- | --- | --- | --- |
| A NIC link drops 2% under writes of 64 MB | Senders use it for 624 us after the first loss: for all but their last packets | Avoid a lossy port whatever the slack: 38 us | The step takes 746 us instead of 665, and `LossyPortIsFasterThanADeadOne` fails, at 1.002 |
| A fabric link drops 2%, with entropy labels | 235 us | The same change: 164 us | A lost label is replaced, but the sender does not know which new labels hash to the link |
| A plane drops 5% under steps of 1 MiB, 300 ms apart | 41 to 48 us a step, against 22 with the plane dead. The penalty expires between the steps | Count idle time at 1/1,024: 22 to 41 us in the last ten steps, and 33 to 40 at 2% | Each of 128 NICs must learn it by itself, and the slowest sets the step. A false penalty would last for up to 39 s |

The third is [fixed](lossy-plane-forgotten.md). The test of the first contradicts `LossyPortIsFasterThanADeadOne`: a port that is left at once cannot be faster than a dead one.

Most senders with entropy labels now [leave the link](../loss-tests.md#entropy-labels-and-a-gray-link), and the NIC link has a bound on the step time instead. The slowest sender remains in `KnownIssueGrayLinkTest`.
