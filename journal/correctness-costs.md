# What the correctness fixes cost together

`spray run scenarios/meridian.toml --set fabric.hosts=1024` with the `release` preset, on an otherwise idle virtual machine with 32 AMD EPYC cores.
Each comparison is three alternating runs; the table has the median and the range.

| Old | New | Old wall time, s | New wall time, s | Wall time ratio | CPU time ratio |
| --- | --- | --- | --- | ---: | ---: |
| c181be2, 0.3.0 before every fix | e49ab40 | 22.2 (20.5 to 25.3) | 25.2 (23.1 to 29.7) | 1.14 | 1.11 |
| a57645d, before the failover, timeout and delivery log fixes | e49ab40 | 22.1 (21.7 to 22.5) | 25.9 (23.0 to 25.9) | 1.17 | 1.12 |
| 067edf1, before the fixes for degraded, flapping and one-way links | ed34246 | 23.1 (22.6 to 23.7) | 22.6 (22.1 to 22.7) | 0.98 | 0.99 |

The wall times of the first comparison overlap; its CPU times do not: 567 s (548 to 569) against 632 s (606 to 641). Peak memory is 2.8 GiB in both.
The cost was not divided among the fixes. An earlier single run had put the fixes up to a57645d at 3 to 4%, which these runs do not confirm.

The fixes from defd9ff to e5a8aa3 cost no measurable time on the main job at 1,024 hosts. Three alternating runs on 32 cores took 23.7 to 30.0 s before (median 24.2) and 23.1 to 25.7 s after (23.7), with one digest.
