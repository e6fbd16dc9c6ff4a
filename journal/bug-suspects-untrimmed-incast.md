# Suspects: an incast without trimming names its receiver

Open. An independent test of the results found it after the delivery log was added (`suspects-delivery-log.md`).

A 184-to-1 incast of 128 KiB at 25 Gbps, with `trimming = false`, `mtu = 1024`, typical hardware and no fault, names the receiver's NIC and host,
or one of its links, as `down` on 8 of 8 seeds. With trimming or ideal hardware it names nothing.

Test: `test_incast_without_trimming_on_typical_hardware_names_nothing`, an expected failure.
