# The promises at full size

## Questions

A single machine cannot answer these: campus.toml needs about 140 GiB, and each of the others occupies 32 cores for over three minutes.

1. Does suspects.csv list the dead leaf, the dead core and the lossy core links of campus.toml, and nothing healthy?
2. Does it list the slow links of the main job on typical hardware?
3. After the changes to turns, probes and path health, is the main job still within 1.007 of ideal, and does P3 hold beside a dead plane alone?

## Results

One run each at c5e3d2dc, which had the first design of the [route checks](route-checks.md), on 32 machines of 8 cores with default options. Every write was ok.

| Scenario | Slowest write, us | Over ideal | P3 | Wall seconds | suspects.csv |
| --- | --: | --: | --- | --: | --- |
| meridian.toml | 6,310.4 | 1.006 | held | 97 | 26 of 26 confirmed, nothing else |
| Its traffic, with one plane silently dead from 2 ms | 6,777.0 | 1.005 | held | 115 | The plane, nothing else |
| meridian.toml on typical hardware | 6,342.9 | 1.011 | held | 126 | 26 of 26, and one healthy link confirmed |
| campus.toml | 6,325.9 | 1.008 | held | 310 | 83 of 83, and 13 healthy candidates |

The healthy link has the leaf and spine of a slow link, in the next plane, and is charged with 10 lost packets of 36,640. It has [since been traced and fixed](bugs/suspects-false-losses-beside-trims.md).
On typical hardware the slow links read `down` or `lossy`, and on the campus the dead core reads `lossy`.

The wall times are far below the 171 s and 484 s of earlier clusters. The machines' hosts differ from day to day and no earlier build ran beside this one, so they show no gain.
