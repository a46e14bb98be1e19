# A disk that restarted while it was leaving was given up with the last good copy

**How it showed.** The sweep of `one_bad_disk`, seeds 199, 499 and 631. A disk was being removed and went offline for some seconds. The moves went on from its mirror, which had rotted.

**Cause.** Any leaving disk that was offline counted as given up by the operator, even if it had been well when the removal was ordered.

**Fix.** The goal lists the disks that [did not answer](bug-a-dead-disk-is-waited-for.md) at that order. Without any other, a move first verifies its source, and at damage it waits for the disk. Asking again gives the disk up.

**Failed attempt.** Always waiting for such a disk. A removal then no longer ends by itself if the disk dies, which
`no_write_is_lost_and_no_read_is_stale_whoever_fails_at_whichever_step` demands, nor if it had died a moment before the order.

**Still open.** Storage cannot see that zeros or an older page are damage (`known_issue_a_disk_that_restarts_while_it_leaves_is_given_up_beside_zeros`).

**Tests** (storage, `moves`). `a_disk_that_restarts_while_it_leaves_is_not_given_up_with_the_last_good_copy`, and one of the operator's way on.

**Cost.** Such moves read their source twice. The list is part of format 4 of the metadata.
