# The checker missed a planted false success

- **Found by** the checker's own campaign of planted defects. An independent test traced it.
- **How it showed.** With "a failed request counts as a success" planted in the collectives, `torch_ended_ranks` passed.
- **Cause.** A failed receive kept the size and signature of its lane's previous message. With random collectives those differ, so the back end reported a mismatch, and the checker accepted any error after a fault.
- **Fix.** Half of the jobs repeat one operation with new values, and a reported mismatch is a violation. CI runs the check.
- **Test.** All nine defects of [the earlier campaign](../independent-check.md#the-nccl-plug-in-pytorch-quorums-and-resumed-forecasts) were planted again in a copy of the source. The same checks passed without a defect.

| Planted defect | Check | Seeds that caught it |
| --- | --- | ---: |
| Polled receives are placed directly | `nccl_ended_ranks` | 2 of 2 |
| Interface 11 shares one endpoint among communicators | The same | 1 of 2 |
| A deregistration lets its transfers continue | The same | 3 of 4 |
| One in 30 sends of a collective has a flipped bit | `torch_ended_ranks` | 2 of 2 |
| A failed request counts as a success | The same | 4 of 4 |
| A late packet overwrites a later pack's bytes | `udp_burst_network_faults` | 2 of 2 |
| A coordinator finishes without its quorum | `takeover_quorums` | 1 of 4 |
| A checkpoint omits the core arbiters' reports | `batch_process_faults` | 1 of 1 with pods |
| A resumed forecast takes one sample's result for another's | `check_forecast.py` | 1 of 4 |
