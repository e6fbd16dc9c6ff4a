# A user's file in `.cluster` made `--overwrite` remove the results and then refuse

- **Found by** an independent test of resource limits and output directories.
- **How it showed.** `run --control --overwrite`, `sweep --overwrite` and a second `run --overwrite` ended with ".cluster exists and is not a run's output", the first two after the removal.
- **Cause.** The removal took every file that identified `.cluster` as a coordinator's, and the user's file kept the directory.
- **Fix.** If other files remain, an empty `.cluster/.spray-cluster` is written before the removal and identifies the directory. It is removed with the directory once those files are gone.
- **Rejected.** A refusal before the removal would break `--overwrite` beside such files, which works. A manifest is no proof: a run without workers has one too, and a sweep removes it.
- **Tests.** `test_a_users_file_beside_a_coordinators_does_not_block_later_runs`, `test_overwrite_keeps_a_users_file_in_a_runs_cluster_directory`.
