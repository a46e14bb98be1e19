# Numbers of two histories

**The problem.** [Positions and identifiers](642-what-the-steady-time-does-not-mend.md) of a history that was given up could pass for current ones.

## Positions

Two restores begin 4 GiB apart for each second between them, so they meet only by a coincidence. The case that always failed was that of disks which are put back: the timeline, the slots and the spool are all the same.

| option | against |
|---|---|
| The timeline in a position's low bits | Disks that are put back keep their timeline. |
| Refuse what is no commit's end | Clients keep the positions of rows, and payments have one length. |
| A leap at every change of the control node | Each failover would upset those who measure lag in bytes. |
| A leap to the clock | One wrong clock would use up all positions, and a slow one would give no leap. |
| **Chosen: a random leap at each cold start, noted in the segment** | Disks cannot be put back without one. Every slot counts it alike, and knows which positions were never given. |

A leap is 2 to 4 TiB, or as much as the clock has left unused. A lost history that had a cold start of its own has leapt too, and its position passes if it falls within the slot's backlog.
For a backlog of 1 GiB that is one case in 2,000 on a young stream, and one in 170,000 after a day. A bare number cannot do better than a chance.

## Identifiers

No margin above a time is enough, since a clock can be wrong by any amount. So the clock's part is bounded by 2⁴⁸, and a copy begins beyond that. Signed numbers last for some 10,000 changes of timeline.

A row that each call raises would have been simplest, but it would lie beside the catalog, which all read. The control node counts in memory, below a stored limit.

The first draft had no clock at all. Identifiers would then have repeated after disks were put back, which they did not before. It also stored a band only at its first use, so a copy of a copy might never hear of it.

An independent test then showed them fall with *right* clocks: each switchover took a margin, which put the band days ahead of where a restore would begin. A switchover now keeps its band.
The margin must still be taken whenever commits may be lost, since no copy knows whether its clock is wrong. So a copy of a copy is ahead of the clock for three days.

## An old copy of an archive

`latest` could refuse an archive that ends long before now, but so does every archive after a disaster. The cluster knows, but a restore is for when that is gone.
`an_old_copy_of_an_archive_has_the_very_bytes_of_one_whose_cluster_was_lost` shows that nothing in the files can tell.
