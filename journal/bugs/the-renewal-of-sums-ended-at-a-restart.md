# The renewal of old sums ended at a restart

**Found by** an independent test of [the fix before](blocks-with-their-own-crc-had-one-sum.md).

**How it showed.** The control node was restarted just after `upgrade finalize`. A plain file of 0.4.1 kept its old sums, and later gave a misplaced block while its mirror was away.

**Cause.** Only a control node that had begun below level 5 did the renewal, in one pass, and nothing stored that it was unfinished. The pass also skipped for good what had a copy away.

**Fix.** The catalog says when it is done (record 18), and a group that is formatted at level 5 begins so. Until then every control node takes it up. It first waits for the writes that may still make an old sum.
A file is done only if none of its disks was left out of the reading. Otherwise it is read again once they are online.

**Cost.** A new control node begins with the first file again. Two more bytes in a checkpoint. An old sum is as weak as before until the renewal has come to it.

**Tests** (storage). `the_renewal_of_old_sums_outlasts_a_restart` and `the_renewal_of_old_sums_waits_for_a_mirror_that_is_away`.
