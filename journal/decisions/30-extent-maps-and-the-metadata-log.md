# Extent maps are stripes, so all metadata is small

**Problem.** 12 TB in 4 MiB extents is three million extents. A node must open the group in 3 s and
keep its maps in 200 MiB, and a new control node must take over in 0.3 s.

**Options** (the first two were only reasoned about).

1. One entry for each extent: about 50 MB in memory and 25 MB in each checkpoint. It fits the memory,
   but a takeover would have to read and index all that, or every member would have to follow the log
   as a warm standby.
2. A hash that places extents, as in Ceph. No maps at all, but no say in what moves when a disk is
   added, and no simple answer to "who owns this extent".
3. *Chosen.* A map is a list of stripes. A stripe deals extents in turn to one run on each pair of
   disks, so a map grows with the number of extensions and not with the size.

With 3, much else fell away. Free space is never stored: it is worked out from the maps, so it cannot
leak. A takeover just reads the checkpoint and the log, with no standby. A whole map is small enough
to send to every member when a file grows.

**Measured** (`cargo bench -p conclave --bench storage`; 24 sparse disks; 12 TB made by 3,000
interleaved extensions). Three runs, from f1691b0 to f25e9d1, on a 32-core machine that other work
kept at a load of 45 to 90:

| | target | runs |
|---|---|---|
| open the group and every file | 3 s | 18, 24, 12 ms |
| memory for that | 200 MiB | 10, 10, 11 MiB |
| eviction until a file has been created | 0.3 s | 99, 98, 74 ms |
| extend by 200 GB, median (most) | 2 s | 196 (243), 171 (712), 131 (150) ms |
| truncate by 200 GB, median (most) | 2 s | 22 (38), 30 (148), 13 (22) ms |
| p99 of a write and a read of another file, before and during | no stall | 5.3 to 6.8, 6.6 to 22, 1.2 to 3.5 ms |
| file reads as a share of raw reads, nine pairs of 3 s | 90% | median 101%, from 82% to 151% |

The last row is mostly noise from the other work. Extending is this quick because the new space is a
hole already. On a block device that cannot zero a range by itself, it takes as long as writing it.

**The log.** Its place is in the epoch record, but checkpoints are not: they alternate between two
halves of one file and are found by reading both. Recording each would have made an epoch of it, and
operators watch that number. A checkpoint holds only records that are in the log already. The first
sketch let it carry new ones, and then a checkpoint damaged in every copy would have looked like a
torn one, and lost them without a word.

**The price.** A file that grows by small steps among others has a long map. The catalog may fill a
quarter of a half, 16 MiB at most, which by arithmetic is some 100,000 extensions over 24 disks. Then
growth is refused with a clear error, while deleting still works.

**Room for more.** The allocator reads disks and pairs from the current view, so a new pair is used at
once. Moving data off a disk needs one more record, which replaces a lane's runs. It can reuse the
resync's watched copy, and the quarantine for the old runs. That was built later, and took
four records: see journal 34.
