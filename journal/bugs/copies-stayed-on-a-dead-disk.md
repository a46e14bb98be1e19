# Copies stayed on a dead disk, and `status` did not say so

**Found** by two independent tests, of the disks and of the promises, on 0.4.1.

**Symptoms.** Data kept one copy for ever after a disk's death, in two ways. `status` said "about 1 s more" in the first, and nothing in the second.

1. The disk that was left had junk beyond a run's end, from rot or from a zeroing that it had missed. A move refused any damage in its source, noted nothing, and was planned again.
2. A file of 4 KiB had three copies, and only two failure groups were left. The goal was refused as a whole, as it rightly is for an operator's removal.

Reading showed a third: an extent that really needs the absent disk held back all later ones of its lane, since a move could only take a lane's first rows.

**Fix.**
- Blocks beyond a file's end do not count. In a file that is written once, the owner's word decides. Damage is copied only if it shows again after the owner has found all that counts whole, so one failed read of a sound block is not taken for it.
- Every refusal holds just its extent, and such extents are looked at again only once all else has moved. From level 5 on a move may begin in the middle of a lane.
- The timer's goal needs two failure groups. What has three copies and no place stays where it is, and its pairs stay mirror sets.
- `status` says "Mending is stuck" with the reason, also where no goal could be set, or a vote cannot move.

**Cost.** While a third failure group is missing for longer than `move_copies_after_seconds`, no file with three copies can be made or extended.

**Tests,** in `mending`: `damage_in_blocks_that_do_not_count_keeps_no_copy_on_a_dead_disk`, `a_third_copy_that_has_no_place_keeps_no_other_file_from_its_second`,
`an_extent_that_needs_a_dead_disk_keeps_no_other_there`, and the end of `no_failure_group_is_given_a_majority_and_no_disk_is_filled`.
