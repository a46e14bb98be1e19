# A batch that did not fit blocked the promotion

**Found by** an independent test of the standby cluster. After a load that filled its disks, or 4,000 tables in one commit beside a small cache, a standby could be neither read nor promoted.

**Cause.** Readers were shut out before anything knew that the batch fitted, and a promotion waited even for trees that nobody could see. One commit's rows of the root tree had to fit one transaction.

**Mended.** A load's room is estimated first. A promotion leaves unseen trees unfinished. The root tree is written in parts if need be, while its readers are kept out too.

**Cost.** A load that might just have fitted waits for another disk. **Left:** the estimate reserves nothing, and ordinary commits are not checked. A standby that fills up within such a batch still needs a disk before it can be promoted.

**Test.** `a_commit_that_does_not_fit_leaves_a_standby_that_can_be_read_and_promoted`.
