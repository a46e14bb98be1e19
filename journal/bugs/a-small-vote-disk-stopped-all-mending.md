# A vote disk that was too small stopped all mending

**Found by** an independent test of the disks.

**How it showed.** `disks add --vote-only` of a disk that could not hold the logs passed `--dry-run`, and then waited for ever. When another disk died, none of its copies moved.

**Cause.** An order counted room for data only, and elected vote disks without regard to their size. Data moves only once the votes have.

**Fix.** An order is refused if its new disk is meant for a vote, and is smaller than a vote disk's files. No order's step gives a vote to such a disk either, as when it is smaller than was said, or is the heir of a removed one.

**What is left.** An ordered vote still waits for a disk that is large enough but full, and the data waits with it. `status` names the disk.

**Tests** (storage), which failed before. `a_disk_that_is_too_small_for_a_vote_is_refused_one` and `a_disk_that_is_too_small_for_a_vote_holds_up_no_mending`.
