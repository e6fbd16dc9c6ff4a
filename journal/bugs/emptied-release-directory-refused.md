# `--overwrite` refused an emptied directory of 0.2.0

- **Found by** an independent test of the operator's tools.
- **How it showed.** After `rm -r DIR/*`, a sweep on workers said that `.cluster` "is not a sweep's output". With only the visible files removed it said so of `run-0`. A single run's directory was refused too.
- **Cause.** Only a manifest or a visible file proved that `.cluster` was spray's, and 0.1.0 and 0.2.0 write no manifest. [The earlier fix](stale-manifest-refuses-overwrite.md) relied on one.
- **Fix.** The contents prove it too: the version prefix of a record or a contact file, or the first lines of a sweep's status. A `run-N` with such a record and no visible file is the sweep's if the parent's hidden files are a sweep's.
- **Rejected.** Trusting the names in `.cluster`: a user's `status.txt` would be removed.
- **Tests.** The two `test_an_emptied_*_of_an_earlier_release`, and `test_the_users_files_with_a_coordinators_names_are_kept`, in `cli/stale_manifest_test.py`.
