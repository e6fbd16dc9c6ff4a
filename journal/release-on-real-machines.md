# The release 0.4.1 on real machines

## Questions

One machine cannot answer these: it has no power losses that spare the other workers, too little memory for the workers' logs and images at full size, and needs hours for the month.

1. Do two full-size steps with an injected fault keep one process's files through power losses, a pause, a partition and a destroyed coordinator, on the most machines that can be had, up to 1,000?
2. What do faults cost `meridian-month.toml` with the corrected forecast? 32 machines of 8 cores, as for the earlier figure.

## The month

One run of 0bef5f77 with default options took 1,129 s, for 20 steps in 10 runs. Faults cost 2.13 h, or 0.296% (0.278% to 0.314%): 2.08 h of capacity, 2.79 min of the transport, and no restart.
0.4.0 had given 2.14 h. The month has no restart, and the corrections concern mostly those. The later change of the warm-up begins after 141 sampled steps, so it does not affect this job.
