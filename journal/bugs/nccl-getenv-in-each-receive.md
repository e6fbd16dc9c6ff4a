# The NCCL plug-in crashed beside setenv

- **Found by** an independent test.
- **How it showed.** SIGSEGV in 30 of 30 runs in which another thread added 1,000 variables.
- **Cause.** Each receive called `getenv`, whose array `setenv` can free.
- **Fix.** The variable is read with the others, when the endpoint opens.
- **Test.** `NcclPluginTest.TransfersDoNotReadTheEnvironment`.
