# A plain file was left damaged by one bad disk and power cuts

**Open.** In seed 8303661 of `one_bad_disk::nothing_is_lost_and_no_answer_is_wrong`, the last scrub and check find blocks of "scratch" that match their checksums on no copy. It is an error, and not a wrong answer.

**What the history shows.** Disk 1 and two instances lose power. While disk 1 is away, the mirrors of a dead writer's files are made equal, and then another disk is damaged. Disk 1 returns, and three more
power cuts interrupt its resync. Runs that had no sound copy meanwhile are whole afterwards. The plain file is not.

**Cause.** Not found. It may be the [loss of a write's only copy](../decisions/what-can-still-be-lost.md), which the test does not excuse here, or a resync that overwrote the last good copy.
The seed fails with and without [the last fix to plain files](cut-off-checksums-returned-in-a-resync.md). **No fix was tried.**

**Test.** `one_bad_disk::known_issue_a_plain_file_outlives_one_bad_disk_and_a_power_cut` replays that seed.
