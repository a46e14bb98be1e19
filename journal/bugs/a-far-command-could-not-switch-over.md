# A far command could not switch over

**Found by** an independent test of standbys.

**How it showed.** With a round trip of 0.6 s, an idle pair was refused after two minutes.

**Cause.** Writes were stopped only after a round of catching up had taken under a second, and an empty one takes three round trips to each cluster.

**Fix.** After a first round that was too long, the command times its round trips, and allows four to each cluster beyond that second. Each is the shortest of three, and counts for at most 2 s.

**Test.** `a_command_that_is_far_from_either_cluster_or_both_switches_them_over`, which failed before.

**Cost.** Writes stopped for 1.9 s with a round trip of 0.6 s to the primary, and for 7 s with one of 2 s. Beyond 0.6 s the hold on large commits lapses before the demotion.

**A lead that was none.** The file by which a switchover tries the standby's room was thought to outlast a kill, and to block the next. Each new follower clears it away with the inbox.
`a_fault_amid_the_trial_of_the_standbys_room_leaves_no_file_and_blocks_no_switchover` passes with no change.
