# Ratios to other systems

Three published claims compared unequal things.

| Claim | What was unequal | Same work |
| --- | --- | --- |
| 118 times htsim's speed | 8 planes against one; a stripe shares one header and one ACK among 8 packets | 34 times. One more pair with `htsim_comparison.py` on a busy machine: 27.9 s against 0.90 s, or 31 times |
| 7.65 times TCP at 1 KiB | Up to 256 writes in a call against one | 0.72 with one each, and 0.42 with 256 each. At 64 B, 0.85 and 0.04 |
| The same protocol code on UDP | UDP ran 45% of its lines | The pages now name what is shared |

`spray perf` has one `--batch` for both transports, so that they cannot differ again. One difference remains: libspray's outstanding
bytes are limited by `--depth`, and TCP's by its socket buffers.
