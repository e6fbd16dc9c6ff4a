# The close of a region stopped the other endpoints of its domain

- **Found by** an independent test of the fix to an endpoint's close. 0.2.0 has the bug too.
- **Symptom.** One endpoint served over 5 s of reads when their region was closed. A message to another endpoint of the domain was lost: its sender's close returned `-FI_ETIMEDOUT`, and the receive got nothing.
- **Cause.** The close holds the domain's lock while it waits for the accepted reads, and polled only their endpoint.
- **Fix.** It removes the key from every endpoint first, so that none accepts a further read, and then polls all of them while it waits.
- **Test.** `ProviderBlockingCallTest.RegionCloseAdvancesOtherEndpointsOfItsDomain` stops the reader, so the close lasts until the message has arrived. The finder's version relied on 2 GiB of reads outlasting that message.
