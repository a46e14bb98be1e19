# Late heartbeats still refused work or cost a disk, given a second fault

**How it showed, and why.**

- When heartbeats and blocks turned 5 s late together, requests got 57P03 for 2 s. Until the first late answer comes, that looks like a cut.
- A disk whose connections were reset as heartbeats turned late went offline. A new connection takes four round trips, and one was allowed for.
- A stamp or fence that had just set out on the lane of heartbeats waited there, although later ones went by the data lane. Payments waited for 5 s with it.

**Fix.** An instance goes on taking requests for up to 6 s without an answer, if it hears every other member and each says that it waits too: no other would do better.
A disk whose connection was reset is allowed five round trips, while it answers on its data lane. A request that waits is sent again by the data lane as soon as that is found quick.

**A bug of the fix.** The longer allowance made a dead server's last answer count again, and its disk was taken back. An answer from before the disk went offline no longer does that.

**Tests.** `late::heartbeats_and_blocks_that_turn_late_together_refuse_no_work`, `late::a_disk_whose_connections_are_reset_as_heartbeats_turn_late_stays_online` and the
instance's `lanes::payments_go_on_while_the_heartbeats_of_one_to_the_disks_are_late_or_cut` failed before the fix.

**Cost.** When all instances lose the vote disks, new requests wait for 6 s rather than 3 before they are turned away. None is answered meanwhile, since every answer is confirmed.
