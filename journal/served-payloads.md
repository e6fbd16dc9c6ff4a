# Payloads that bypass `spray serve`

## Problem

`ring_all_reduce 64 8000000 1` moves 8 GB, and took 66 s. With 32 ranks and 2 GB, the coordinator used 6.1 s of processor time and the worker 7.1 s, one after the other.
The coordinator was not the only limit: half of the worker's time was the XOR of tail parity, and most of the rest its copies.

## Options

| Option | Verdict |
| --- | --- |
| Connections or shared memory between clients and workers | Not built. The worker's one thread would still copy each byte three times and add it to parity rows: about 24 s |
| The receiver reads the sender's memory (`process_vm_readv`) | Not built. It saves a copy, but a failed write returns its source to the program while its packets can still be placed, and a sender can exit |
| **A file in memory, and addresses in the fabric** | The simulator already carries synthetic payloads as their addresses, through loss, corruption and parity |

`pread` and `pwrite` take the place of mappings, so a limit on the address space does not matter, and an error is a return value.

## Lifetime

A range may be reused once no placement can name it. The gateway reports a success or a rejection only after the receiver has confirmed its placements, so those free it. A timeout or a crash never does.

The gateway owns the file, and discards a slice when its client and all of that client's receivers have left. A receiver that was stopped and detached can still find placements in its socket, and would deliver zeros.
It therefore checks the slice's marker before and after its reads.

## Result

| Ranks | Before | After | Coordinator and worker, processor seconds | Simulated us, before and after |
| ---: | ---: | ---: | ---: | ---: |
| 32, load of 44 and 89 | 21.7 s | 3.3 s | 13.2 to 0.9 | 996 |
| 64, load of 89 | | 15.0 s | 4.6 | 2,020 |
| 64, idle machine, three runs | | 4.9 to 5.8 s | | 2,020 |

The rest is the clients' own work: 12 GB of page faults, two copies and the sums. Clients on other machines, writes below 16 KiB and the parts of a split write go through the gateway as before.

## Earlier figures

Before the staging file. Wall time in seconds, from `bench/serve/measure` on a 32-core virtual machine that other work kept at a load of 40 to 55, with no
secret and one thread for each worker; median and range of three runs. Each window with a completion costs a round trip to the clients.

| Client | 1 worker | 4 workers |
| --- | --- | --- |
| 2,000 round trips of 64 B | 2.8 (1.6-3.2) | 15.2 (11.4-15.7) |
| 500,000 writes of 64 B | 2.8 (2.4-3.1) | 6.7 (4.6-7.8) |
| 1 GiB in writes of 1 MiB | 5.8 (4.5-6.2) | 9.0 (9.0-10.2) |
| 1 GiB in writes of 64 MiB | 4.7 (3.4-5.4) | 6.7 (5.7-7.1) |
| Two all-reduces of 8 MiB, 16 processes | 3.0 (2.7-3.9) | 3.4 (2.3-4.0) |
| One all-reduce of 512 KiB, 256 processes, 131,072 NICs | | 24.7 (23.9-24.7) |
