# An owner's hung disk stopped all checkpoints

The manual listed it as a limit. It has no script.

**Cause.** A request to another worker's disk had a deadline, and the write to the owner's own disk had none. The checkpoint never completed, so a
later loss repeated all work since the one before.

**Fix.** The local write runs on the service's disk thread, with the same deadline of ten timeouts. After that the image goes to two other workers, and
so do later ones until the disk has answered. An owner without another disk keeps waiting.

**Cost.** An owner's own image and the copies that it takes are written one after the other. This was not measured.

**Test.** `ImageServiceTest.AnOwnerWhoseDiskHangsStoresItsImageOnTwoOthers` blocks the disk thread on a pipe. No real hung disk was tried.
