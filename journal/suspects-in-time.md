# Locating faults in time

This continues [suspects.md](suspects.md).

## Problem

Evidence was summed over the run. In `step.toml` a dead spine absorbed its earlier gray link and took its time. A plane that was dead for 20 ms under uneven traffic
named the 50 NIC links that happened to be active. Delays of 2 us were never found, and half of those of 5 us. Samples for each link grew with the fabric: the main job's summary
took 10 s, and with a dead plane 90 s and 2.9 GiB.

The survey gained two families, brief and overlapping faults. Figures are precision / recall on seeds 1 to 400 unless stated.

## Model

| Question | Chosen | Rejected, not built |
| --- | --- | --- |
| Time in a hypothesis | A rate for each epoch, with a Dirichlet prior whose concentration ranges from one burst to a constant rate | One interval: a flap has many. A source for each epoch: a gray link has one event in each |
| A component's traffic in an epoch | A hashed sample of the stripes, shrunk towards its leaf's share | A series for each NIC: 47 MB a step. The traffic that it really carried: a dead link and its spine then both have a rate near 1 |
| Bounding the events | Bottom-k for each leaf, plane and epoch. Penalties are multiplied by the sample's scale | Inference for each step: a link that corrupts 0.1% needs many steps |

| Step | Lasting | Brief | Overlapping | Suspects in healthy runs |
| --- | --- | --- | --- | ---: |
| Before | 0.974 / 0.914 | 0.927 / 0.873 | 0.863 / 0.719 | 0 |
| Rates for each epoch; a source gives up the events outside its bursts | 0.909 / 0.903 | 0.900 / 0.878 | 0.759 / 0.894 | 0 |
| Suspects that another explains are removed; skewed arrivals as events | 0.958 / 0.965 | 0.837 / 0.920 | 0.927 / 0.917 | 35 |
| A delay must be a step in both directions | 0.995 / 0.963 | 0.971 / 0.922 | 0.957 / 0.918 | 1 |
| Runs of skewed packets in place of their attribution, and a sampling error in the plane ratio | 0.995 / 0.961 | 0.972 / 0.902 | 0.957 / 0.920 | 0 |
| The same with a transport that detours more (300 seeds) | 0.981 / 0.942 | 0.964 / 0.904 | 0.927 / 0.910 | 2 |
| Final thresholds and transport (1,200, 300 and 300 seeds) | 0.983 / 0.961 | 0.987 / 0.892 | 0.953 / 0.924 | 0 |
| Not tuned on: 400 seeds from 800001 | 0.949 / 0.964 | 0.927 / 0.887 | 0.947 / 0.894 | 1 |
| Not tuned on: 200 seeds from 820001 | 0.990 / 0.952 | 0.892 / 0.871 | 0.870 / 0.914 | 1 |

On the lasting faults from seed 800001, the earlier inference and transport gave 0.988 / 0.944, so there the recall cost precision. That set was run twice: the first result, 0.949 / 0.962,
led to two more fixes, which were derived from seeds 1 to 1,200. Before those, 200 seeds from 810001 gave 0.936 / 0.939. One run can have a dozen wrong suspects, so precision
varies by several points between sets. The test against congestion is still a list of tuned thresholds, and the gap to the last two rows shows that.

## Wrong guesses

- **Time alone would raise precision.** It lowered it. Senders avoid a fault at different times, so its parts have different rates in each epoch.
- **A queue delays one direction for a short time.** At full load a queue of 2 us stands for milliseconds, below the ECN threshold, and sometimes in both directions. Of 11,000 skewed
  sources that were no fault, 133 had a step of 1 us, as did 40 of 51 delays of 2 us. Only the ratio to the other planes separated them. A delay that ends leaves such queues too.
- **Poisson attribution would do for skews.** It chose the spine over its delayed link, since packets that arrive on time did not count, and it took 0.5 s for a small run.
  A maximum subarray for each component takes 0.03 s.
- **One hash would do for all epochs.** Under loss on every link the same few routes were kept each time, and 17 NICs were named.
- **A component that carries less is avoided.** A port also carries less when its peers' leaf is dead.
- **Trying wide components first only saves time.** A gray link's counterpart across all planes got its losses, which then read as congestion. The likeliest candidate now goes first.

`tenth-of-links-down` gave 205 of 205 links with the earlier transport. It now gives 199, and one healthy spine in place of its three dead links.

## The summary's time

One core of a loaded machine, from the saved results of one full-size run each. The first version of this model took 5.6 s for the main job.

| Change | CPU seconds |
| --- | ---: |
| Leaves give their link bounds; strata of 32 routes, not 64; wide sources first, then one screening; common components from 512 routes (together) | 2.7 |
| No trial of a split without parts; cached shares | 2.5 |
| At most 512 routes through one switch in an epoch | 2.0 |
| A quarter of the routes for the noisy kinds; runs of skews; freed memory is kept, as on the coordinator (together) | 0.8 to 1.6 |

Merging the leaves and writing their rows adds 0.5 to 0.9 s. With a dead plane on typical hardware the two take 2.6 to 4.1 s and 1.4 to 2.7 s, in 370 MiB. The merge is then mostly
the hash table of 599,000 links' totals, which a flat table would shorten.

## Cost for each packet

Instructions for each data packet, in the main job at 128 hosts, without link-time optimization. No version was timed, and the earlier counters' instructions were not counted by themselves.

| A link's counters | Evidence |
| --- | ---: |
| Bit fields in one word, where there were two words; and the stripe sample | 67 |
| Three integers, with marks in a separate function | 74 |
| ... with marks inline, and the sample's test last | 47 |

From the first row to the last, the whole run went from 1,634 to 1,593. Before the stripe sample, and with an earlier transport, it took 1,598, so no net gain is shown.
The pace test's share of the 41 is 7, from moving a miss of its connection cache out of line.
Both remain work for each packet; counting once for each stripe needs the engine to deliver whole stripes.

## The control's memory

A run with a dead plane and `--control` had peaked at 58 GiB, and the control's heap was blamed. At 512 hosts the healthy run takes 1,202 MiB, the dead plane 1,741, and with `--control` 1,760.
`malloc_trim` between the runs gave 1,792, and was dropped. At full size on typical hardware, the main job with a dead plane takes 58.8 GiB without any control.
