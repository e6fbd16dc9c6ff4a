# Finalizing an NCCL communicator failed those split from it

- **Found by** an independent test.
- **How it showed.** With the calls of NCCL 2.28.3 and `splitShare`, the sends of the child failed.
- **Cause.** That release keeps using the parent's context, which `finalize` closed and freed.
- **Fix.** The endpoint closes with its last established connection. A context is never freed, which costs about 150 bytes for each communicator.
- **Test.** `NcclPluginTest.ConnectionsOfASplitCommunicatorOutliveItsParent`.
