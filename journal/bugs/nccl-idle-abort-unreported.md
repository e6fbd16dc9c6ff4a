# An NCCL rank that aborted without an outstanding transfer told no peer

- **Found by** the outside checker for interface 10, and an independent test for interface 11.
- **How it showed.** With interface 11 the peer depended on ICMP. With interface 10 it waited for ever, while another communicator kept the endpoint open. The checker had been changed to hide that.
- **Cause.** An endpoint reported its end only with requests outstanding, and a connection never did.
- **Fix.** Every endpoint reports its end. Each endpoint also keeps one receive posted for control messages, which open a connection or close one side. A close has the count of that side's transfers, and only a transfer beyond it fails, so a late acknowledgement cannot fail a complete one. A closed listener answers a later sender in the same way. The checker's change is undone.
- **Rejected.** A last message under the connection's tag serves only one direction, and stays in the matcher if nobody receives it. A posted receive for each connection makes every match slower, and checks idle peers.
- **Cost.** The handle has changed, so all ranks need the same plug-in; a mixture fails in `connect` with that message.
- **Test.** `NcclVersionTenTest`, and `NcclPluginTest.IdleAbortFailsThePeerWithoutIcmp`.
