# A joining worker erased the record of a shared state directory

An independent review named this as a lead, without a script.

**Cause.** A worker lists its images before it connects, and the list replaced the coordinator's record of that directory. If another worker
stored an image there in between, the coordinator forgot it, and a rollback could start from time 0.

**Fix.** While a connected worker uses the same directory, the list only adds to the record. An image that is recorded but missing costs one
failed restore. A list still replaces the record if the other worker is lost within that same interval; the second copy covers that.

**Test.** `PlannerTest.AStaleImageListErasesNoImageOfASharedDirectory`.
