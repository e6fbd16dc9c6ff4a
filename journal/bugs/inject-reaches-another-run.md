# `spray inject DIR` put its fault into another run

- **Found by** independent tests of the operator's commands and of the cluster: `operator/inject-reaches-another-run`, `cluster/stale-contact-wrong-run`.
- **Cause.** The contact file held only an address, and outlives a crash. A request named no run.
- **Fix.** The file holds a random id of the coordinator's process, which a request repeats and a coordinator or a sweep checks. It also holds the directory's inode number, so a copy of a live run's directory is refused.
- **Rejected.** The run's id: a copy that is resumed at the same port has the same one. Testing the directory's lock: the test itself would hold it for a moment, and refuse a run that starts then.
- **Cost.** The contact file is version 2. Through a file system that changes inode numbers, pass the coordinator's address.
- **Tests.** `RequestTest` in `cli/run_identity_test.py`.
