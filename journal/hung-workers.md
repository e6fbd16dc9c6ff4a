# A worker that hangs but still answers

## Problem

Keepalives come from the network thread, so they continue when the simulation thread blocks in a disk
call, deadlocks or spins. Every other owner then waits in the exchange for ever. A merely slow worker
looks the same from outside, and evicting it each time would never let the run finish.

## Options

| Option | Verdict |
| --- | --- |
| Send keepalives from the simulation thread | Rejected. A set-up or a checkpoint of many leaves takes longer than the timeout |
| The coordinator evicts the owner that the others wait for | Designed, then dropped. Progress reports queue behind a step's results on the same connection, so a missing report proves nothing. With one worker there is nobody to compare with and nobody to take over, so a slow run that would have finished ends with status 3. And the evicted worker blocks when it joins its thread, so it never exits |
| The worker watches itself and exits | Recovers only under a launcher that restarts it, and the new process forgets that it needs longer limits |
| The worker watches itself and calls `execve` | Chosen. It needs no message, works for the only worker, frees the hung thread's memory, and passes the restart count on in the environment |

CPU time separates the cases: a starved thread gets some, a blocked one none. So a blocked thread has
two timeouts, and one that computes has ten and more. Time in which the thread waits for a peer counts for
neither, or one hang would restart every worker. That includes fetching an image, where the first draft
would have blamed the fetcher for the holder's disk.

Two details of `execve` from a second thread: Asio's sockets lack `FD_CLOEXEC`, and
`PR_SET_PDEATHSIG` belongs to the thread that set it, so a local worker would have outlived its coordinator.

## Measured

step.toml with 16 hosts and 40 steps on three local workers, default timeouts, one run each. `ptrace` hit
one simulation thread 2 s into the run. Both runs gave the undisturbed digest.

| Hang | Noticed after | Next epoch, with the same three owners |
| --- | --- | --- |
| The thread is stopped | 13 s | 0.10 s later |
| The thread jumps to `jmp .` | 67 s | 0.15 s later |
