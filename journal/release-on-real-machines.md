# The release 0.4.1 on real machines

## Questions

One machine cannot answer these: it has no power losses that spare the other workers, too little memory for the workers' logs and images at full size, and needs hours for the month.

1. Do two full-size steps with an injected fault keep one process's files through power losses, a pause, a partition and a destroyed coordinator, on the most machines that can be had, up to 1,000?
2. What do faults cost `meridian-month.toml` with the corrected forecast? 32 machines of 8 cores, as for the earlier figure.

## The month

One run of 0bef5f77 with default options took 1,129 s, for 20 steps in 10 runs. Faults cost 2.13 h, or 0.296% (0.278% to 0.314%): 2.08 h of capacity, 2.79 min of the transport, and no restart.
0.4.0 had given 2.14 h. The month has no restart, and the corrections concern mostly those. The later change of the warm-up begins after 141 sampled steps, so it does not affect this job.

## Two steps through failures

A request for 1,000 machines was refused, and 500 was the largest size. 498 workers had one core each, and two further machines of four cores could coordinate. 14 machines had rehearsed the sequence with 1,024 hosts.
The command was `spray run scenarios/meridian.toml --set job.steps=2 --resume --expect-workers 498`, with `make build` of 4aa4a4c5. One run:

| Seconds | Event | Result |
| --: | --- | --- |
| 6 | The first epoch | 426 owners and 72 spares |
| 8 | `spray inject`: a spine is silently down for 1 ms of the second step | Confirmed. It lost 109,424 packets |
| 19 | Two owners lose their power, a second apart, and restart | No rollback |
| 50 | Two workers, one of them an owner, are paused for 12 s | Lost after 7.5 s; no rollback |
| 81 | Eight workers, seven of them owners, are cut off for 25 s | Lost after 7.5 s; no rollback. They joined again |
| 238 | The coordinator's machine is destroyed in the second step; the command starts on the other, in an empty directory | After 24 s it had the fault, the first step's rows and the last checkpoint |
| 272, 292 | Two more power losses | No rollback |
| 426 | The end | All 134,217,728 writes are ok; 1.006 and 1.008 of the ideal time; 27 suspects for 27 faults |

One process ran the saved scenario.toml in 320 s, on 32 cores. **Its digest (27281816e8c134d3), writes.csv, throughput.csv, suspects.csv and scenario.toml are equal**, and so is summary.json without `run`.

P3 reads `inconclusive` for the two steps: in the second, the bound on one NIC's pace is 83% for 20 us, beside the faults that remain from the first.

## What the last fixes cost on one machine

The main job on 32 vCPUs of an AMD EPYC, with `make build`, in two series of alternating runs. Both later commits gave the digest e8e87126a7e5957e, no failed write and 1.006 of the ideal time.

| Earlier commit | Wall seconds | Later commit | Wall seconds |
| --- | --- | --- | --- |
| 2f3c583d | 237, 215, 186 | 553e92bc | 214, 191, 189 |
| f9ba7053 | 211, 190, 180 | da88c911 | 188, 189, 187 |

Neither series shows a difference beyond the spread of its runs. The peak was about 35,100 MiB.
