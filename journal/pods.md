# Pods: a third tier

## Problem

A fabric was one two-tier Clos for each plane, with one rate. Buildings that are joined by cores, and uet-htsim's fat trees, could only be approximated with `delay` faults.

## Design

| Question | Choice | Alternatives |
| --- | --- | --- |
| Who simulates the core links | The leaf index `spine * leaves / spines`, for all planes, pods and cores of that spine index. Both core queues then have one owner, and a source-routed stripe stays whole | By (plane, spine): every stripe is split into 8. Owners that are no leaves: the planner, the exchange and the checkpoints would each need a second kind of unit |
| The further round | The window shrinks to two core hops if those are shorter. All stages are exact for any shorter window | Requiring `core_link_delay >= 2 * link_delay` excludes the default, and uet-htsim's trees |
| Long core links | Departures beyond the lookahead wait in the leaf's heap of deferred packets | Holding them at the next port copies each once a window: 60 times at 50 km |
| The core of a source route | A hash of the header, at the spine. The transport is unchanged, and no (plane, spine) is a black hole | A core in the label: all path health would change. A fixed core for each connection and spine: a link's load varies by the root of its connections, 9% for 128 |
| The core of an entropy label | The hash of the member's own label, which travels in an attachment as far as the spine | The header's label is only that of the first member |
| The ideal time | A pod's first leaf index bounds its core links outwards, and its last inwards. A `Demand` has a `Distance` | Merging demands across leaves needs a new kind of result |
| The suspects | One site for the cores of a spine index, and one for their links to a pod | Naming the core needs it in the logs and in the transport's reports |

Routes, rates and delays are functions of a `Distance` and a `LinkTier` in `FabricConfig`; `list_hops` enumerates a route's hops, and `compute_cut_capacities` serves leaves and pods.
The transport's routes, and the suspects' `ComponentIndex`, still have their own numbering of links.

## Checks

- The engine equals the oracle on random pod fabrics, also through moves between partitions, injections and workers. It did at the first run.
- Seven shipped two-tier scenarios have byte-identical outputs.
- The main job at 16 hosts took 2.4% more instructions, of which 2.1% were the suspects' join of routes with six links.
- uet-htsim's single flow takes 176.2 us on both, where two tiers had needed a fitted link delay. [The table](../docs/pods.md#validation) has the rest.

## Failed: a faster cut on drops

With oversubscribed cores the receivers' multiple falls by about 6% a round trip, so most of a short step is the transient. Setting it to `gain` times the delivered load,
when the drop share exceeds a threshold, lowered the retransmissions but slowed the steps. The step over ideal, and the retransmitted share, at 4:1:

| Threshold, gain | Ring, 5 us | Ring, 25 us | All-to-all, 5 us | All-to-all, 25 us |
| --- | --- | --- | --- | --- |
| None (kept) | 1.07, 59% | 1.10, 58% | 1.08, 85% | 1.18, 63% |
| 0.04, 1 | 1.27, 10% | 1.64, 34% | 1.24, 25% | 1.28, 53% |
| 0.1, 1 | 1.21, 14% | 1.64, 34% | 1.25, 25% | 1.26, 53% |
| 0.2, 1.15 | 1.24, 17% | 1.68, 35% | 1.20, 50% | 1.13, 60% |
| 0.3, 1.3 | 1.20, 24% | 1.68, 35% | 1.29, 74% | 1.17, 62% |

The cause was not traced. Writes that are shorter than a round trip meet no grant at all.

## Since

The transport now [shares and chooses the cores](core-sharing.md), P3 is judged with pods, and the ideal time counts `delay` faults of core links.

The suspects keep one site for a spine's cores, and name the core afterwards from the labels of the events. A site for each core would have split the few events of a lossy link among 128 populations.
campus.toml at 2,048 hosts confirms its 83 faults with all coordinates, and nothing else.

An event has its departure time, so a brief fault on a long route misfits. At first every such row stayed a candidate. On 400 seeds from 10^12 + 10001:

| Rows that are exempt from that rule | Lasting confirmed | Brief confirmed | Healthy; partial |
| --- | ---: | ---: | ---: |
| None (300 of the seeds) | 64.6% | 43.3% | 1; 2 |
| All | 70.1% | 71.9% | 2; 10 |
| Switches and links, with source routes | 62.1% | 66.7% | 1; 2 |
| Those with an event inside one pod | 69.4% | 71.1% | 2; 2 |

The last is kept, without NICs, hosts, and the planes and spines of entropy labels. Seven of the eight healthy rows on 900 later seeds were a spine whose links to all leaves of its pod were dead.

Still open: each component should see an event at its own entry time, and `ComponentIndex` and the transport's routes have their own numbering of links.

## The REPS paper's slow uplink

The paper's controller, MPRDMA, is not built. Against its 799 us with REPS and 1,400 us with oblivious spraying, `nscc` takes 810 to 828 and 1,030 to 1,044 us, `dctcp` 1,162 to 1,344 and 1,664 to 1,727,
and `dctcp` with `alpha_gain = 1` takes 802 to 830 and 1,469 to 1,481. The table has the last, which was chosen after seeing these figures.
