# A returning disk's checksums were not heard

An independent review of [the checksums of plain files](plain-write-spreads-rot.md) found three bugs. In the first two, a disk returns whose mirror has damaged checksums.

**The good block was overwritten.** The mirror had lost a write together with its checksum, or had zeros for both. A resync judged the returning disk's block by
the mirror's checksum alone, and replaced it. It now also reads the returning disk's own checksums, and keeps a block that matches them if they are newer.
Where a file has been cut and has grown again they must not count, so every growth of a plain file is noted in its `Tenure`.

**The disk never came online.** A writer had died in its turn. To end that turn took the checksums on the returning disk, whose resync, like any other, waited for the
turn to end. A resync now goes on while that is so. Until the turn has ended, a moment later, readers may disagree about that dead writer's blocks.

**A truncation passed for damage.** The checksums that were cut off while a disk was away were set aside when it returned, beside the mirror's zeros. Once the file had
grown again, `check` reported damage, and that part could not be used without the mirror. Checksums beyond a file's end, or of what it has gained meanwhile, are now overwritten.

**Tests**, seen to fail first: `a_resync_keeps_a_block_whose_source_has_lost_the_write_and_its_checksum`,
`a_dead_writer_beside_damaged_checksums_does_not_keep_their_good_copy_from_returning` and `what_was_cut_off_while_a_disk_was_away_does_not_return_with_it`.

**Cost.** A resync of a plain file reads one block more for each piece. Every growth of a plain file raises a stamp, even within its last extent.
