# What was cut from a plain file came back if the file grew during a resync

**How it showed.** In seed 8201501 of `every_promise_is_kept` at 21d0603c, the last check found copies of "scratch" damaged. Blocks of zeros had the checksums of what a truncation had cut off, and so could not be read.

**Cause.** The file was truncated while a disk was away, and extended after that disk's return but before the resync had reached it. A resync takes all that a file has gained since the return for zeroed on that disk. That held for new extents, but not for the tails of the last extents of the file and of its checksums, which only the truncation had cleared. The old checksums were sound and the other copies were zeros, so they won. Where the disk had the old data too, that won with them. The rule is older than the last fixes, which only changed the seed's timing. Pages and logs are not in plain files.

**Fix.** While any disk is resyncing, an extension of a plain file first zeroes both tails on every copy.

**Test.** `plain::nor_if_the_file_grows_again_during_the_resync` in the storage layer, which fails without the fix.

**Cost.** During a resync, up to two more writes of zeros to each copy when a plain file is extended.

**A relative,** which an independent review found by reading. If the file had also grown while the disk was away, the later growth replaced the record of that, and the disk passed for zeroed in the whole extent.
Such a growth now leaves the extent foreign to the disks that are being resynced. The same test's seeds 2 and 3 failed before.

**Review.** That review then read both fixes, ran neither, and found nothing more. The zeros lie wholly beyond both files' ends, no size changes meanwhile, and a disk that returns in between counts as having missed them.
An extent stays foreign through any further growths in that resync, and is not so in a later absence. The test's first two seeds are as they were. The second fix has a small cost: any other disk that is being resynced takes that growth for missed too.
