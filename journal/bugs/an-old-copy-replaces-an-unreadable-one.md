# A resync put an old copy in the place of the last write

**How it showed.** Seed 8 of `one_bad_disk`, at da23d84. Page 279 was written while its mirror was away, and then read as garbage for a while. The mirror returned, and
its old page was set aside. When the first disk restarted, its resync copied that over the garbage. The page was lost for good, although the disk came right again.

**Cause.** A block that is set aside counted as better than one that cannot be read. But the one may be old, and the other the last write.

**Fix.** A resync leaves both as they are.

**Test.** `a_copy_that_is_set_aside_replaces_none_that_cannot_be_read` (pages), which failed before.

**Cost.** Such a block has one copy that can be read until its owner mends it, by a read or the scrub.
