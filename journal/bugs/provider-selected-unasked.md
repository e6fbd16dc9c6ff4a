# Open MPI chose the provider for jobs that had not asked for it

- **Found by** an independent test of the clients (`mpi-provider-selected-unasked`). 0.2.0 has it too.
- **How it showed.** With only `FI_PROVIDER_PATH` set, a job of Open MPI 5 on two hosts ended with a timeout.
- **Cause.** The provider offered `FI_REMOTE_COMM`, although its default endpoint binds only loopback.
- **Fix.** Hints that require that capability match only if addresses or a cluster are configured, or the provider is selected by name.
- **Rejected.** Never offering it on loopback: Open MPI requires it on one host too, so the documented command would fail.
- **Cost.** The provider reads a selection only from the hints and the environment. A job on loopback that selects it in another way needs `FI_PROVIDER=spray`.
- **Test.** `ProviderSelectionTest.OffersRemoteCommunicationOnlyIfSelectedOrConfigured`.
