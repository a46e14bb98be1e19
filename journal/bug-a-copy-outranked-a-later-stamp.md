# A copy of a disk outranked a stamp that was raised after it

**How it showed.** [Another change](bug-a-label-outlived-its-block.md) shifted the histories of `three_or_five_votes_move_again_and_again…`. In seed 14 a disk that was put back from an old copy
passed for restarted. Such a disk is not compared in full, and can lack writes.

**Cause.** A new stamp was chosen from the disks' headers, which a server answers from memory. While a fence or another stamp is being written, the device is ahead of that.
A copy made then already had a stamp as high as the one that was raised afterwards, or higher.

**Fix.** The headers are asked for by a durable request that changes nothing, and so waits behind the write that is under way. If that was a later epoch's fence, the stamp is raised in that epoch.

**Test.** `disks::a_stamp_outranks_one_that_was_being_written_when_it_was_asked_for` failed in every seed before. Seed 14 cannot be replayed, since the fix changes its course.

**Cost.** A stamp can wait for one more write of a header. No message or format changed.
