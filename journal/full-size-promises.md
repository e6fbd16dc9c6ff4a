# The promises at full size

## Questions

A single machine cannot answer these: campus.toml needs about 140 GiB, and each of the others occupies 32 cores for over three minutes.

1. Does suspects.csv list the dead leaf, the dead core and the lossy core links of campus.toml, and nothing healthy?
2. Does it list the slow links of the main job on typical hardware?
3. After the changes to turns, probes and path health, is the main job still within 1.007 of ideal, and does P3 hold beside a dead plane alone?
