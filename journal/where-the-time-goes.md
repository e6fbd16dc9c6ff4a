# Where the time goes

## Method

Set `SPRAY_TIMING_DIRECTORY` to an existing directory for the coordinator and every worker, collect the files, and run `bench/cluster/time_table.py DIR`.
The trace has the wall and CPU time of each engine thread in each round, and /proc/stat five times a second.

- A round lasts from the moment when the last owner finished computing in the previous round to the same moment in this one, so the rounds add up to the run.
- The machines' clocks differ by milliseconds. Each machine's median lag at the start of a round is taken for its offset, which hides a constant difference in latency.
- A thread's CPU time excludes steal time, so its wall time in a leaf less its CPU time is the time for which the hypervisor or the kernel withheld its core.
- The limit is the leaves' CPU time in that run, without packing, divided by all cores. It assumes today's engine, and no exchange, barrier, checkpoint or output.

## Questions for 32 machines of 8 cores

Local workers have neither a tunnel nor a hypervisor that withholds cores, and one machine lacks the memory or the time for the last three.

1. The main job's table: are the machines busy, waiting for the slowest, or waiting for the exchange?
2. Does `scenarios/meridian-field.toml` stay within 1.015 of ideal at full size, and in the memory that `spray check` predicts?
3. Does `scenarios/campus.toml` finish every write, within 1.03 of ideal and 180 s?
4. Does the 30-day forecast of `scenarios/meridian-month.toml` reach 10% in 30 minutes, and what does it answer?
