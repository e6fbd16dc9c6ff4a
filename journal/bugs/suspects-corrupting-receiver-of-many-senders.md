# suspects.csv missed the corrupting receiver of a large incast

- **Found by** an independent test of a2f8d8f, which caused it. 0.2.0 misses it too.
- **How it showed.** The receiver of 512 senders corrupted 2% of its packets, and suspects.csv was empty.
- **Cause.** `UniformityTest` required two sampled losses for each sender and receiver. That keeps many lossy NICs from naming planes, but it applied to every component.
- **Fix.** A plane still needs that sample at both ends, a leaf at one, and a NIC or host at none. The finder's 20 seeds name the NIC.
- **Cost.** Of 800 random runs, one with many lossy NICs gained wrong suspects.
- **Test.** `test_corrupting_receiver_of_many_senders_is_named`.
- **Open.** Another independent test showed that a leaf with 1% corruption in every plane is still missed under 32 KiB writes, as in 0.2.0. No fix was tried: `test_leaves_that_corrupt_short_writes_in_every_plane_are_named`.
