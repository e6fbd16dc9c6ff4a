# On UDP, polling a backlog of completions stopped the endpoint

- **Found by** independent tests of UDP and of the clients: `udp/completion-backlog-stops-progress`, `clients/polling-starves-progress`.
- **Symptom.** Healthy writes timed out on loopback while their receiver took queued completions, or reposted to a failed peer.
- **Cause.** Every poll and post kept the progress thread in standby, but a poll that found a completion did not read the sockets.
- **Fix.** The standby ends 2 ms after the last poll that ran the driver, whatever calls follow. Running the driver in every such poll would have missed a loop of posts.
- **Test.** `ProgressTest.AnEndpointReceivesWhileEveryPollFindsACompletion`. Without the fix it completed 6 of its 1,000 writes in 60 s.
