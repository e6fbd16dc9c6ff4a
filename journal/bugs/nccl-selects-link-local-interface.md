# The NCCL plug-in selected an interface that it could not use

- **Found by** an independent test.
- **How it showed.** `listen` failed beside an `ib0` with only a link-local IPv6 address.
- **Cause.** The selection counted such addresses, and ignored `NCCL_SOCKET_FAMILY`.
- **Fix.** It skips them, and applies the family.
- **Test.** `NcclPluginTest.SelectsNoInterfaceWithoutAUsableAddressOfTheFamily`.
