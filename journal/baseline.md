# Baseline

The tag `baseline` is commit c7f2383: the first at which the main job's small version runs end to end and the
tests of the promises, the oracle, the closed forms, the placement check and the workers' digests all pass. One
test of worker recovery, which was still being built, fails there.

The tag was first put on e0bf92a, six commits earlier, where a change to the packet record had broken runs with
workers. The speed comparisons in [performance.md](../docs/performance.md) were made against that commit.

Seed 1; every write succeeds.

| Scenario | Slowest write, us | Slowdown |
| --- | ---: | ---: |
| `all-to-all.toml` | 1,365.1 | 1.006 |
| `failover-fabric-link.toml` | 1,388.5 | 1.011 |
| `failover-leaf.toml` | 1,446.7 | 1.009 |
| `failover-nic-link.toml` | 1,443.2 | 1.007 |
| `failover-plane.toml` | 1,450.1 | 1.011 |
| `failover-spine.toml` | 1,389.7 | 1.012 |
| `gray-ring.toml` | 1,071.3 | 1.140 |
| `incast.toml` | 5,487.2 | 1.006 |
| `moe.toml` | 3,134.7 | 1.056 |
| `permutation.toml` | 182.6 | 1.024 |
| `random-placement.toml` | 1,384.0 | 1.006 |
| `step.toml` | 1,633.3 | 1.032 |

`step.toml` runs at 2.9 million data packets a second on one thread (one run, on a loaded machine), with digest
`ab2b5d3429b30316`. `meridian.toml` did not finish in 20 minutes on a loaded machine at the transport of this
time, whose windows bound every connection ([congestion-control.md](congestion-control.md)).
