# 951. The disks of a lost host are repaired at once, by all members

**Problem.** There was one move at a time, at 64 MiB/s, through the control node. A fifth of 12 TB and its mirrors had one copy for 21 hours. Each move was also chosen by going through every lane of every file, twice, under `changing`.

| option | why, or why not |
|---|---|
| A higher rate for the one move | It reads one disk. That disk's payments would pay, and so would the control node's. |
| Moves of many lanes in one record | A new stored form of a map, which every member reads for each I/O. |
| **One move for each lost disk, of different files** | A map already has a move of its own. Only what moves have vacated had to become a list. |

Moves that run together share no disk that they read, and none that they write. So each disk bears one rate, and has one watch. There are at most as many as members, so that a link carries about one.

**Errands.** A member copies a window, and says only whether all was intact. Anything else the control node does again itself, with its patience for junk and its held rows, which stay in one place.
An errand names the generation of the file's map, and not the move: a new control node may plan the very same move, under another watch. Checking that the mirror lacks nothing is an errand too, and no longer rests for as long as it took.

**The rate.** A goal's rate is zero if nobody has named one, and is then worked out for each agenda. A stored product of the lost disks would have been left to a single move when they return.

**Measured** on 8 shared cores, with five instances and ten disks in memory, of which three were killed. The books were verified afterwards.

| one run each | until all has two copies, s | instances' processor s, with their idling | the busiest has |
|---|---|---|---|
| 0.17 GB, before; after | 3.7; 0.9 | 2.9; 2.0 | 1.2; 0.6 |
| 1.7 GB, before; after | 21.2; **4.1** | 12.9; 6.1 | 5.7; 2.1 |

Three moves in place of one, and 160 MiB/s in place of 64, would give 7.5 times. They were not timed apart. Beside the repair, 4,000 payments a second had a p99 of 6.6 ms, against 5.6 without.

**At 12 TB** (arithmetic): the mirrors that are left cannot hold all, so some data gets two new copies, one after the other. A disk takes about 1.4 times its contents over 160 MiB/s.
With eight disks on each of five hosts, and eight instances, that is 1.4 hours. With four it is 2.8, and the rate must be raised.

**In the way.** The two new copies could be written from one read. The source is read again to vouch for it. A file has one move at a time, so the file of pages is repaired one disk after another.
