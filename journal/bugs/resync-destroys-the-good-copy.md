# A resync overwrote the only good copy with its mirror's rot

**How it showed.** One bit of a run rotted on one disk. After a routine restart its mirror was compared in full, and lost its good block.

**Cause.** A resync and a move believed the first online copy unchecked.

**Fix.** Both take each block from the best online copy, by the file's `BlockFormat`. A run's block that verifies is current, and stays. So does a
page or log block that is newer than the source's, or that the source is a rotten copy of. If nothing shows whether the last sound copy is current,
it is *set aside*: its checksum is inverted, so it is neither served nor lost. Redo still uses such blocks, since they name their place in the log.
A move waits for a disk whose copy it would free unread, unless that is offline and being removed.

**A bug of the fix.** Keeping newer blocks also kept what an earlier database had left on a disk that missed the zeroing of an extent. The catalog
now notes a stamp for each growth of such files (`Tenure`), and nothing is spared on a disk that is older.

**Still open.** A page that is wholly destroyed on one disk is an error if its mirror was away while every instance crashed: nobody then knows that it
was not written. (After a clean stop they do: the last member leaves its memory of writes in the catalog, as an `Estate`.)
The mirrors' own memory of writes is too coarse, and the logs cannot vouch for an old page, as they are not cut at one instant.

**Tests.** `a_full_resync_keeps_the_only_good_copy_of_a_block` (runs), `last_copy` and `one_bad_disk` (pages),
`a_resync_keeps_blocks_of_a_log_that_its_source_has_lost`, `a_clean_stop_of_every_member_does_not_put_a_good_copy_in_doubt` and
`what_an_earlier_database_left_on_a_disk_does_not_pass_for_newer`.

**Cost.** A move reads every online copy instead of one.
