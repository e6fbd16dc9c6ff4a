# Resuming a finished run removed another run's checkpoint

- **Found by** an independent test of cluster runs: `cluster-finished-resume-removes-other-checkpoint`. 0.2.0 did not have it.
- **How it showed.** Two runs use one `--listen` address, and the second one's coordinator crashes. `--resume` of the first dismissed the waiting workers, which removed the second one's images.
- **Cause.** A dismissed worker removes the images of the last run that welcomed it. A finished run [dismisses workers](finished-resume-leaves-workers.md) without a welcome.
- **Fix.** A worker forgets its run when it loses the coordinator. A finished run names the images to remove.
- **Test.** `FinishedRunTest.test_the_images_of_another_crashed_run_stay` in `cli/resume_test.py`, for a run and a sweep.
