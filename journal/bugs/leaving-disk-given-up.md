# A disk that restarted while it was leaving was given up with the last good copy

**How it showed.** The sweep of `one_bad_disk`, seeds 199, 499 and 631. A disk was being removed and went offline for some seconds. The moves went on from its mirror, which had rotted.

**Cause.** Any leaving disk that was offline counted as given up by the operator, even if it had been well when the removal was ordered.

**Fix.** The goal lists the disks that [did not answer](a-dead-disk-is-waited-for.md) at that order, and a move waits for any other. Asking again gives the disk up.

**Failed attempts.** Listing only those that were offline, which hung the removal of a disk that had only just died. Then waiting only where the mirror shows damage:
storage cannot see that zeros or an older page are damage.

**Tests** (storage, `moves`). `a_disk_that_restarts_while_it_leaves_is_not_given_up_with_the_last_good_copy`, `nor_is_it_given_up_beside_zeros`, which was a known issue, and one of the operator's way on.

**Cost.** If a disk dies for good while it is leaving, the command has to be run again. The list is part of format 4 of the metadata.
