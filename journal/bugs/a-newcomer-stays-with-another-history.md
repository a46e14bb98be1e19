# A newcomer stayed with another history for good

**How it showed.** Seed 8202319 of `one_bad_disk`, at 21d0603c and also at f736084a. A cluster of three disks had been given a fourth, with a vote. Disk 3 came back with another
cluster's contents, and was the first to answer an instance that was joining. That refused the good disks from then on, even after disk 3 had been wiped. Nothing was lost.

**Cause.** A newcomer [changed over](disk-of-the-last-database.md) only once a majority of the right history's vote disks had shown it. But it asks only the disks of the record that it believes,
and disk 4 was not among them.

**Fix.** It also changes over once one other history holds a majority of the vote disks of the record that it believes, which can then decide nothing. It begins again just as if
one of those disks had answered first, so it is trusted with nothing new. The rule for members is as it was.

**Test.** `histories::a_newcomer_leaves_another_history_also_if_the_votes_have_moved_to_a_new_disk` failed before, on every seed.

**Limit.** If most of the other history's vote disks are silent, as after their removal, the newcomer still waits. Stop the odd disk, and restart the instance.

**Cost.** None.

**Review.** An independent review found nothing to mend, by reading alone. The rule only ends a life that has not settled, and the next one must still win a majority of its own record's vote disks.
The believed history has lost its majority by then. If each of two histories holds the other's vote disks, a newcomer goes to and fro, but neither can decide anything.

**The limit has ended (0.4.1).** While a newcomer does not hear most of its record's vote disks, it also asks the disks that only its configuration or a stranger's record names.
It changes over by the old rule, once a majority of another history's vote disks show that history. `a_newcomer_leaves_another_history_whose_other_vote_disks_are_silent` failed before, on every seed.
If no disk that it can learn of holds the right history, nothing could tell it, and it waits for one.
