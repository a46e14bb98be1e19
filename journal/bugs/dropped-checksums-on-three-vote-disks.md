# Dropped checksums cost a part of a plain file, on three vote disks

**Found** by the simulator. It was an error, and no wrong answer. Seed 1387173864 of `one_bad_disk::writes_that_are_lost_while_the_mirror_is_away_give_no_wrong_answer`, at 1b5e04a4, ended with "copies of scratch are damaged".

**Cause,** from a replay with prints. The cluster has three disks. Disk 1 is killed 8 ms after a write of the file's first block of checksums has begun. The test then takes that block on disk 3 back to
before its first write, which gives zeros. Only disk 2 has it sound. A resync makes no second opinion from a single one, and a copy that may have missed a write does not count (`Register::remedy`).
So the block is still in doubt when all three are online, and the next write gives up its 496 checksums. Most of the data was whole on both mirrors.

**Wrong guesses.** That the resync had overwritten the last good data; and that a dead writer's turn had been ended with the wrong one of its two checksums.

**Why it stayed open in 0.4.1.** By the budget this is one group that lies and one that is away, which must lose nothing. But the disks look just as if disk 3 had rotted, and then disk 2 may be the liar.
To believe it would trade an error for a silent loss.

**Fix.** From level 5 on, a write of checksums that reaches only two failure groups notes its version in the catalog, which then tells the two histories apart: [decision 630](../decisions/630-the-catalog-attests-checksums.md).

**Cost.** One more message to the control node for each write of a plain file, and one more record while a vote disk of three is away.

**Tests.** `plain::a_plain_file_on_three_seats_outlasts_dropped_checksums_while_one_is_away`, for each choice of the two disks, and `a_lone_copy_of_checksums_that_lacks_a_write_is_never_believed` for the history that looks alike.
