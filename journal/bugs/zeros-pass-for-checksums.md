# Zeros pass for checksums

Seed 12109 of storage's `budget` read zeros from a plain file, in silence. A sector of zeros counted as a sound sector of checksums, so that new space needed no writing.
Two zeroed copies were then two witnesses, and outvoted garbage. They vouched for a copy of the block that had turned to zeros too.

The first answer was wrong: the generator of faults stopped zeroing checksums, and the rest became a known issue. It zeroes them again, also sound ones, which it never had.

| way | verdict |
|---|---|
| Zeros count only if no copy is garbage | One bad copy would make unwritten space an error, and zeros on every copy would still be silent. |
| Label all checksums as the file grows, like marks | A file of 12 TB would write 24 GB to each vote disk, while no other file could change. |
| **Label an extent of checksums before its first write, and record that in the catalog** | Taken. The first two were only reasoned about. |

The disks are no longer asked whether checksums were ever written. The catalog says so, and zeros are never sound.
A member whose map lacks the labels asks the control node before it believes that.

The costs, not measured: the first write in each 496 extents of a file fills one extent on each vote disk, and a read of space without labels asks the control node.
A catalog that has no room labels the gap back to the last labelled stretch instead, which no test forces. An upgrade labels everything; it wrote as many zeros before.
It still takes zeros in the old format for sound, since nothing there tells.

Tests: `zeros_over_a_block_and_its_checksums_are_an_error`, and `also_for_a_member_that_last_saw_the_block_unwritten`.

## What the zeros had hidden

`a_resync_keeps_a_block_whose_source_has_lost_the_write_and_its_checksum` then failed. Of three vote disks one is zeroed and one rolled back, and the zeros had been the second witness.
The test stays. A disk that is seen to have gone back, and is not blank, is the one liar, so its resync now takes checksums from a single other group. The cluster reasons so about epochs too. Marks still take two.
