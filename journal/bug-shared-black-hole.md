# Open: two workers that lose their large packets stall a run

- **Found by** an independent test of the cluster: `cluster-two-black-hole-workers-stall-run`.
- **How it showed.** Two of three workers lost their packets above 1,400 bytes to the coordinator. With `--worker-timeout 500ms`, about half of the runs made no progress for over 80 s. 0.2.0 stalls too.
- **Cause.** The first timeout ends the epoch, so the second does not count for a [quarantine](bug-black-hole-worker-doubles-stalls.md). If they hold both copies of an image, the coordinator relays it over the failing connections, and each request costs a doubled timeout.
- **No fix was tried.** Counting the second timeout leaves the relay's stalls. Abandoning the relay discards a checkpoint, which needs the fault campaigns.
- **Test.** `KnownIssueSharedBlackHoleTest`, expected to fail, shows the first cause.
