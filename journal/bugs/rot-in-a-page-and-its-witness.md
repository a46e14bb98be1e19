# Rot on one disk lost pages whose mirrors were sound

**How it showed.** In the audit's `storm-in-scrub`, [once in about 70 runs](../checks/check-of-the-promises.md#at-49c9f45-and-with-faults-that-overlap). Pages and their sheet of the witness had rotted on one disk.
The two other holders were away for two seconds, and the writers died. Ten pages were then XX001 for good. The simulator shows the same for a plain file and its checksums.

**Causes.** A resync that nobody can tell what its disk has missed sets the last sound copy aside, and the witness vouches for it again. There were four ways to lose that word.

1. The sheet was set aside too, and nothing vouches for a sheet.
2. A write of any of its pages, or the scrub, made the rotten sheet anew while its sound copies were away. The new edition replaced them as they returned.
3. A recovery that stranded the page raised its mark, without having seen the old one.
4. Zeros passed for a sheet that was never written. With the page zeroed too, a blank page was served.

**Fix.**

1. The witness and the checksums of plain files are files that *vouch*. A write of them that skips a disk is listed in the catalog before it ends. A resync sets only those blocks aside, unless its disk has gone back.
2. A sheet with no sound copy is not written while a copy is away. Nor are checksums given up then.
3. Such a recovery waits.
4. A sheet is written before its pages exist, so zeros are damage.

Other files need no list. A run's block has only one content, a log's is known by its number, and the metadata is written anew from memory.

**Rejected.** To take back the newest of the copies that are set aside, unless a notice says that the sheet was once written alone: that leaves out plain files, and needs notices to be withdrawn.
To write no sheet on one disk alone would let one disk stop a cluster of two failure groups.

**What is left.** A sheet that is destroyed *after* a write, on every disk that took that, vouches for none of its pages. Those whose other copy is destroyed too are errors.
So are they if the list outgrows an eighth of the catalog, when the disk counts as having missed everything. It takes 16 bytes for each 85 MiB of pages.

**Tests.** `set_aside` (pages) and `a_block_is_not_lost_although_its_checksum_has_rotted_on_the_same_disk` (storage). Each part of the fix was switched off in turn, and some of them failed each time.
So they did when a skipped write was not listed, or a disk that had gone back was believed. The `one_bad_disk` of pages and of the instance now also draw this fault at random.

**Cost.** While a holder is away, the first write of each sheet or block of checksums also commits a record of the catalog. A growth of the data file writes its new sheets first.
While a sheet is sound on no online disk, writes of its pages wait, and so do checkpoints, until the logs are full and commits wait too. With two failure groups, rot in one sheet and one dead disk are enough.
`status` names the disks. It ends when one returns or has been replaced, or at a start with `--give-up-missing-disks`. The catalog and the messages of storage have new fields.
