# Log blocks that are packed, and that may tear

## Tearing

The log assumed that 4 KiB cannot tear. A device with sectors of 512 bytes does not promise that, and a power cut that tore the last block on every copy
stopped recovery, although nobody had been promised that block.

| option | why not |
|---|---|
| Refuse such devices | Most devices are such. |
| Take a bad checksum at the end for the end | Rot of an acknowledged block then loses it in silence. It is the planted bug `DamageDenies`. |
| **A checksum and the block's name in each sector** | Taken. An old sector proves that the write never ended there, and a rotten one proves nothing. |

A block now carries 3,870 bytes of log where it carried 4,064, which is 4.8% less.

## Packing

Five copies make bytes dearer, so each write is packed with zstd at level 1. A write that fits one block is left alone, as nothing could be saved.
`append` gives out a position before its write is packed, so an `Lsn` can no longer be a place in the ring.

| how a reader finds a position | why not |
|---|---|
| Every span carries block numbers | Standbys, backups and the search for notes make spans from bare positions. |
| An index on disk | One more thing to write, and to lose. |
| **Each block names its frame's positions, and readers search** | Taken. Interpolation needs a round or two, and a reader that goes on from where it stopped needs none. |

Room in the ring is still counted unpacked. Giving back what packing saves would let a ring of 256 MiB hold gigabytes for a recovery to read.
The saving keeps redo that was cut readable for longer instead.

## What failed

The durable position was first the end of a frame, which may lie inside a record. A backup that followed the log then skipped that record, and its simulation said so.

The rest were in the search. The simulator found the first three, and reading the code the last.

- It took a later lap of the same log for "overwritten", though the position was in that lap.
- It passed over a stretch because a disk that had just returned showed an earlier lap there. A stale copy may now only raise the lower bound.
- A probe beyond the log's end waited for every disk, and so for one that stood still. A majority's "nothing" is now enough, since it is only a hint.
- In a full ring, a first block that was lost on every copy passed for overwritten, which recovery takes for a log that has been retired. The directory now decides which it is.
