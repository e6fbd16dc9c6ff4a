# Detours around many dead links

## Problem

With a tenth of the links down, an all-to-all took 1.17 to 1.22 of ideal; the target is 1.10. A route needs two live links, so 19% of the slots are
retired, while only 10% of the capacity is lost. Goodput stayed at 88% of the line rate. Logs of one NIC's stripes and of every path event showed three causes.

1. **A random spine is the wrong one.** The spare capacity is on the spines that have lost a link to some other leaf. The others are full first, and their marks stopped all detours of the plane.
2. **Detours were lost when the ports were out of step.** The port waited until it was the earliest, other ports became ready, and it joined their stripe: always on the spine after the retired one.
3. **A dead link was restored.** With unequal cables a retransmission can arrive before the query. The reply then showed the packet placed, which cancelled its loss.

## Options

`tenth-of-links-down.toml`, seed 1 unless stated. "Mixed" is the geometric mean slowdown of 40 random fabrics of 64 or 128 NICs with one to many dead spines or links.
The first rows count the NIC's slots (see the wrong guesses), and have causes 2 and 3 unfixed.

| Rule | Tenth | Mixed |
| --- | ---: | ---: |
| Before | 1.174 | 1.066 |
| ... with counted slots | 1.161 | 1.064 |
| Always detour, to a random spine, and retire no overloaded link | 1.194 | |
| ... to the spine that the NIC has used least | 1.143 | 1.083 |
| ... with marks counted as use, and a mild share limit | 1.108 | |
| A token bucket for each uplink: an unused slot adds 1, a used one 1/4, and a mark takes 1 | 1.082 | 1.074 |
| ... with causes 2 and 3 fixed, and no credit from used slots above 0 (seeds 1 and 2) | 1.092 | 1.047 |
| Only unused slots add credit, and the plane's share admits the rest, as before (chosen; seeds 1 and 2) | 1.091 | 1.046 |

The token bucket alone is the smaller design, but it starts at its full rate. With one of eight spines dead it oscillated against the receiver's port weights, with a period of 60 us,
and missed P3 in 4 of 80 source-routed 1:1 fabrics of the failover survey, against 2 before and none with the chosen rule.
A mark that lowers the share by an eighth, not a quarter, gained 0.009 and missed 2 of those 80. A mark costs half a credit: a whole one gave 1.108.

The final code takes 1.073 to 1.103 on seeds 1 to 5, and at most 1.091 on seeds 6 to 10, which were not used before.

## Wrong guesses

- **The rotation by the clock is the main defect.** Ports that are out of step do repeat and skip spines. Counting the NIC's slots, with the clock as a correction of errors over half a slot,
  gained 0.013 before cause 2 was fixed and nothing after it (1.092 with it, 1.083 without). It cost a ring beside a dead leaf 0.7%, and is not used.
- **A detour should extend its connection's turn.** That took 1.186, with cause 2 unfixed. The slots now count in the stripe that skipped them.
- **An idle slot should realign its port with the others.** 1.095 against 1.083 over five seeds, and the same misses of P3.
- **Two retired links must count as one route.** Without that rule the 80 fabrics have the same results, and it is gone.

## More than eight planes

A stripe took the next eight ready ports, and its spine came from the latest of them. A port therefore repeated and skipped spines as its stripe changed. A ring on 12 planes
beside a dead leaf missed P3 on 24 of 200 seeds and took 1.055; with the same ports in every stripe, none and 1.026.

Only a lone connection at the line rate does that. With several peers each always got the same planes (16 planes: 1.33 against 1.12). Alternating aligned groups of eight gained little (1.046 against 1.051), and cost an incast 1.3%.

## Still weak

An ACK advertises only four links, so each NIC learns most far links from its own losses, about three for each. Goodput is 5 points lower for the first 330 us, and 1 MiB writes take 1.20 of ideal
(before: 1.30). Rotating the advertised links and entering them in the senders' tables should recover about 20 us. It is not built.
