# A receiver with a dead link idled before its last turns

- **Found by** an independent test.
- **How it showed.** In an equal all-to-all of 256 NICs it had a window at 0.54, and with 512 it placed nothing for 30 us.
- **Cause.** Its senders spaced their [last turns](../last-turns.md) for eight packets at the grant, but each turn had seven. The gap of an eighth of a round exceeds the receiver's queue from about 200 senders on.
- **Fix.** A turn counts the planes that reach the peer.
- **Result.** The worst windows are 0.91 to 0.95. Twelve new all-to-alls of 192 to 320 NICs beside a dead link or leaf go from 1.0170 of their ideal time to 1.0162, and from 9 to 8 with a window below 85%.
- **Open.** Those eight dip only in the last 300 us of the step, for two other reasons. The late receiver's last 60 us run at about 0.8 of its ports. And once only a dead leaf's senders are left, their few turns reach each other receiver unevenly, for a pace of 0.63 to 0.82.
- **Test.** `SlowFailoverTest.test_last_turns_keep_a_receiver_with_a_dead_link_busy`.
