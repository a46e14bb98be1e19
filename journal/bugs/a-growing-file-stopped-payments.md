# A growing file stopped payments

**Found** by an independent test of the promises about files, on 0.4.1.

**Symptom.** While `fs extend` ran, payments that needed a new page waited for 8 s and got 57P03. A disk that restarted meanwhile stayed out until the growth had ended.

**Cause.** The control node held the lock of all changes while it zeroed the new extents.

**Fix.** A growth of more than 64 extents reserves them in memory, and zeroes them in pieces without the lock (`control/reserve.rs`). Only changes of the same file wait. A disk whose state has changed meanwhile is zeroed again,
and the growth is planned anew if its pairs or the vote disks have changed. It ends within a piece if its asker dies.

Recording the growth first and zeroing afterwards was rejected: every reader, resync and move would have had to know of extents that are not yet clean.

**Cost.** A large growth begins again when a vote moves. Other changes can wait for one piece, which is 256 MiB on each disk.

**Tests,** in `askers`: `a_large_growth_holds_up_no_other_file_and_shares_no_extent_with_one`, and `a_disk_that_is_resynced_during_a_large_growth_gets_all_its_zeros`. The simulator's devices can now take time to zero.
