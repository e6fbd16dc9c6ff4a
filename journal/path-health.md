# Path health

## Problem

A lone NIC meets a 2% gray link's loss once in milliseconds, and one loss implicates four links. The link must
leave use after a few losses in all, and a repaired one must return within 200 us.

## Options

- **Each sender alone** retires the route on its first loss. Simple, but every sender pays a loss.
- **A burst of probes** to other leaves, to test the own uplink: 128 probes for a 2% link, and a crashed target
  gives a false verdict. Not built.
- **Both leaves retire the link on one loss.** Takes a healthy link for every loss. Not built.
- **An arbiter for each link**, which needs two reports that share nothing else. Chosen, on top of the first.

Seed 1, data packets lost to faults (slowest write in us):

| Scenario | Final | No arbiter | No retirement |
| --- | ---: | ---: | ---: |
| `gray-ring.toml` | 11 (1,071) | 44 (1,071) | 86 (1,066) |
| `step.toml` | 100,049 (1,631) | 127,909 (1,653) | 1,062,192 (1,678) |
| Permutation, link down | 124 (183.6) | | 721 (195.8) |
| Permutation, plane down | 54,066 (201.4) | | 443,491 (333.6) |

Retiring a 2% link saves packets but not time: it gives up all of the link to avoid 2% of it.

## Dead or lossy

Probes cannot show that a 2% loss has ended without hundreds of them. So the first probes classify instead. If
they are lost, the link is down and returns with the first answer. If they are answered, it is lossy and is held
down for a fixed time, then relearned at the price of two losses. A fault shorter than the detection looks lossy
and is held down too.

## Wrong guesses

- **A cap on lossy routes was enough for uniform loss.** With 2% on a whole plane, a ring took 1.157 of the ideal
  time: the cap was always full, and each loss retired one more route for a round trip. Exceeding the cap now
  restores all of them (1.109), and while that lasts a route stays in use until its probes fail (1.071).
- **One hold-down time suits every fabric.** With eight routes, one wrong verdict cost a third of a NIC's rate for
  2.7 ms. It is now a round trip for each route, at most 256.
- **Three consecutive losses mean a dead plane.** With two spines there is never a third, and with entropy labels
  and one of four spines dead they happen by chance: the worst 20 us window had 84% of the surviving capacity, and
  has 91% with a run of seven.
