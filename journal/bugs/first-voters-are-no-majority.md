# Two starts of one run can both finish

Found by an independent test of 0.4.0, whose script lost a fault once in about 90 runs. Open.

## Symptom

A coordinator starts with `--resume` in an empty directory, and its three workers move to a second one within its first moments. The second confirms a fault.
One worker, whose disk was full meanwhile, restarts and returns to the first. That exits 0 without the fault.

## Cause

Inferred from the code, and from a variant of the script that cuts the links right after the workers' first votes: it loses the fault in 5 of 12 runs, also before the latest changes.

The first coordinator names its first voters when most workers are connected, here two workers and its directory. Neither worker gets that record, so the second coordinator finds none and starts a run of its own.
One worker and the directory are then a majority of the first run's voters, but not of its workers.

## Next

A run that may replace a lost one should count as established, and commit, only once most of the expected workers have stored its record. That needs the model check and the voting campaign again.

## Test

None yet. The variant depends on a race, and an expected failure has to fail every time.
