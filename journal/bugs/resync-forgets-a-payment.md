# A resync kept an old page whose checksum equalled the new one's

**How it showed.** With no damage at all. A page was changed while a disk was away, and kept its CRC-32C, as one page in 2^32 does and as a
client can arrange. The disk came online with the old page, and 500 - 400 read as 500. A plain file's block that happened to begin with the
checksum of its rest went the same way (`resync-skips-a-plain-write`).

**Cause.** The resync guessed from a checksum's place that the source was a rotten copy of the disk's block, and never asked whether the source was unsound.

**Fix.** The owner of a file gives its `BlockFormat` when it makes it. A sound source wins unless it is older. An unsound one counts as the same
write only if two of checksum, label and body are equal, and only in files that have labels.

**Tests.** `a_resync_brings_a_page_whose_checksum_equals_that_of_its_old_version` (pages) and
`a_resync_takes_no_new_block_for_a_rotten_copy_of_the_old` (storage). Both failed before.

**Cost.** The storage metadata has format 3.
