# A sweep compared runs of different list files

- **Found by** an independent test of the operator's tools: `operator-sweep-mixes-list-versions`.
- **How it showed.** A list was saved again during a sweep. Later runs used the new one, with status 0.
- **Cause.** Each run reads its lists again, and nothing compared them with the validated ones.
- **Fix.** The validation keeps a checksum of each combination's listed writes. A run with another checksum fails, and `--resume` with the restored list finishes the sweep.
- **Rejected.** Keeping the lists in memory: a sweep over files may have 2 GiB for each combination.
- **Test.** `ChangedListTest` in `cli/refusal_test.py`.
