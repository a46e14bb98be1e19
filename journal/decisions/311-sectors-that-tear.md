# Sectors that tear

## The problem

All code took a block of 4,096 bytes to be written whole, which a device with sectors of 512 does not promise. It matters more with five copies that are
written at once, and with marks that are no longer worked out anew: one power cut could have made 328 pages unreadable.

## The choices

| what | how it outlasts a tear | not taken |
|---|---|---|
| marks and checksums | Each sector has its own checksum and version. That costs 3% of their room. | Two slots in turn: rot in the newer looks like a dropped write. Both slots each time: two rounds. |
| the metadata | A header lies in one sector. A longer frame counts only once another follows it. | |
| the superblock | It already had two checksummed copies, written one after the other. | |
| plain files | They were already written copy by copy. | |
| pages | One mirror, a flush, and then the other. A copy that was seen damaged first gets the other's bytes, which cannot tear that. | See below. |

A batch of pages now takes two rounds to the disks in place of one, after its marks. It writes no more bytes. That cost was not measured by itself.

## What stays open

A page that tears while its mirror is dead, behind or rotten gives XX001. Two remedies were thought through, and not built.

- **Images in the log.** At the first change after a checkpoint they multiply the redo. At the write they need room in a log that the write is to free.
- **A second write of each batch** to a small file, beside its marks. The mark would identify the image, and one round would be saved. It closes the hole,
  but doubles the bytes of all page writes. Doing so only while a pair lacks a disk misses the disk that dies in the power cut.
