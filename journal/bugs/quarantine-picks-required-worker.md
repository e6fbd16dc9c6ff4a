# One cut link ended a run, because the wrong end was left out

Found by an independent test of the cluster (`cluster/quarantine-picks-required-worker`): the only worker with enough memory was quarantined 30 times.

**Cause.** The choice of a link's end ignored memory, and preferred the end that it had chosen before. The planner then readmitted every
quarantined worker, and with them the cut link.

**Fix.** A worker without which no plan exists is chosen only if the other end is required too. That alone fails when a later loss makes a
quarantined worker necessary. So the coordinator remembers the failed links, and the planner next tries the workers with the most memory that have no
failed link between them. Last, it readmits as few quarantined workers as give a plan, in the order in which their quarantines end.

**Cost.** One plan for each worker that is quarantined. With every link of 1,000 workers failed, the verdict took 7.4 s on a loaded machine, 5.9 s of it
for these plans.

**Tests.** `RollbackTest.AFailedLinkQuarantinesTheEndThatTheRunDoesNotNeed` and `AQuarantinedWorkerIsReadmittedWithoutItsFailedLinks`.
