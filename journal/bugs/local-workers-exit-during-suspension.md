# Local workers exited while their coordinator was suspended

- **Found by** a review, and confirmed with SIGSTOP for 650 s.
- **How it showed.** `run --workers 1 --join-timeout 1h` ended with status 3 and "no worker is connected" once it continued.
- **Cause.** Local workers had the default join timeout of 600 s. They have their own process group, so a terminal suspends only the coordinator.
- **Fix.** They get 100 days. They end with the coordinator's process, and its own `--join-timeout` limits the start.
- **Rejected.** Passing on the coordinator's value: the default would keep the bug, and a short one would end the workers sooner.
- **Test.** `LocalWorkerTimeoutTest` checks the command line, since the failure takes 600 s.
