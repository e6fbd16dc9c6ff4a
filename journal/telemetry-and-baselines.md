# links.csv, RoCE and the registry of policies

## Which ports are watched

The N deepest ports are known only at the end of a run.

| Option | Result |
| --- | --- |
| Run twice, and watch the first run's deepest | Not built. It needs a peak for each port in the fast path, and a second run's directory, resume and workers |
| Watch a port from the moment that its queue is among the deepest | Not built. Its series would lack the start, and its sums would not equal the counters |
| **Watch all ports, and keep the deepest** | 2.1 times the CPU (permutation.toml with 64 MiB: 3.2 to 4.2 s against 7.5 to 7.9), and 75 MiB more |

A watched port takes `GeneralPort`, so the fast ports are unchanged. The series stay in the leaves until the last step, which spares links.csv the append and resume logic of the other CSV files.

- Wrong guess: the peak orders the ports. All full queues are within a few bytes, and the "deepest" were those that a short packet had filled exactly. Losses now come first.
- The oracle disagreed in 3 of 25 random scenarios: a control packet that arrives at a slow port is in a bin with no other event, and shows its queue. 300 seeds then agreed.

## DCQCN

Written from the paper's equations, with lazy timers. Its parameters and its result were first quoted from memory, and then checked against sections 5.2 and 6.1: all held, except that the incast has up to 19 senders, not 20. The hyper step of ten additive ones is a guess.
The paper's queue of at most 100 KB is met with 2 senders only (95, 162, 206, 223 and 228 KB with 2, 4, 8, 16 and 19).
ACKs echo marks, so the sender applies the 50 us limit on notifications. 2, 4, 8 and 20 senders give 39.84, 39.87, 39.78 and 38.75 Gbit/s after 25 ms.

On 800 Gbit/s, as a share of the ideal time, healthy:

| Setting | 1 queue pair | 4 | 16 |
| --- | --: | --: | --: |
| The paper's gains, 8 MiB (worst of five seeds) | 12.4 | 10.9 | 9.4 |
| `increase_period` 5 us, 8 MiB | 4.1, with 55% retransmitted | 1.7 | 1.4 |
| The same with 128 MiB, and nothing retransmitted | 3.7 | 2.3 | 1.6 |

The first row would have been an unfair chart: a flow is halved three times and then gains 0.1% in 55 us. In a grid of 64 settings on another seed, the best all had the short timer, which nearly turns the control off.
The deep buffer was meant to be the faithful one, but the loss timers follow the drain time: with 2% loss on four links every baseline took 9 to 24 times the ideal, against 1.5 to 4.3.

## One file and one line

A controller needed an enumerator, a name in the parser's list, an entry in the variant, and a parser and a writer for each gain. The variant is now the only list: names and gains are read from its types.
The gains were first a map in `TransportConfig`, which must stay trivially copyable for the workers' messages; they are an array by position.
