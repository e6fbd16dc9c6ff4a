# NSCC waited for empty buffers to drain

Script: `transport-nscc-dead-plane-waits-for-drain`. Found by an independent test of this release's transport fixes.

An earlier fix let every packet under `nscc` be queued for a whole drain time. With 64 MiB buffers and a dead plane, the last lost packets of an incast of 8 senders waited 54 ms beside empty queues, and the step took 60.7 ms.

The receiver's queue holds at most a full window from each sender, and its ACKs report their number. That now bounds the time, from the second report on: the first can precede the other senders' packets. The step takes 5.9 ms; 0.2.0 took 6.0.

Test: `MeasuredRttTest.NsccDoesNotWaitForEmptyDeepBuffersAfterAFault`.
