# An old vote disk made a majority, and the past was served

**How it showed.** Disk 3 was away while commits went on. After a stop of everything disk 1 came back as an old copy, and disk 2 was late.
Disks 1 and 3 decided the next epoch, 1 row of 101 was served, and disk 2 was then resynced from them.

**Cause.** `Electorate::choose` let restarted disks vote as soon as the missing ones had been silent for 2 s. An old copy looks like a disk
that has merely restarted, and the only disk that knew better was the missing one.

**Fix.** Invariant 10 of `cluster`. A settled epoch was accepted by a majority of the vote disks and fenced on a disk of every mirror set. So
`may_hide_an_epoch` asks whether the missing disks, with any one failure group of restarted ones, could have been all of those. If so nobody
votes until they return, or `--give-up-missing-disks` is given, which now counts for one start only. `status` names the disks. An epoch that
was decided and never settled can still be forgotten; it had no effect, and a disk that holds it is [kept out](disk-of-the-last-database.md).

**Not chosen.** A note of the last epoch on each instance's own disk would spare some waits, but that disk can be old too.

**Tests.** `histories::an_old_vote_disk_and_a_stale_one_wait_for_the_disk_that_knows_better`. The model check that kept this as a
counterexample now demands that all its properties hold: `one_disk_that_forgot_and_one_that_is_unreachable_decide_nothing`.

**Cost.** Availability. With three failure groups, a cold start that lacks a whole group now waits for it or for the operator. So does a cluster of three or four
disks that lacks a vote disk. Six disks that are each a failure group go on without any one; six on three hosts wait for three of the six.

**Fault tests that changed.** Four demanded a cold start of four disks without one that votes, which no node can tell from the loss above:
`whatever_else_stays_broken_one_sound_node_is_enough` in `cluster` and in `instance`, `a_disk_that_is_late_at_a_cold_start_is_compared_only_where_it_was_written` and
`a_record_that_reached_only_a_late_disk_never_takes_effect_afterwards`. In just that case they now give the operator's word. Their seeds, limits and checks are as they were.
