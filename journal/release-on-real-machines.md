# The release 0.4.1 on real machines

## Questions

One machine cannot answer these: it has no power losses that spare the other workers, too little memory for the workers' logs and images at full size, and needs hours for the month.

1. Do two full-size steps with an injected fault keep one process's files through power losses, a pause, a partition and a destroyed coordinator, on the most machines that can be had, up to 1,000?
2. What do faults cost `meridian-month.toml` with the corrected forecast? 32 machines of 8 cores, as for the earlier figure.
