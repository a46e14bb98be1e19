# Moving data while it is written

**Problem.** To add or remove a disk, extents must move while eight nodes write them, redo rings among them.
Any process may die at any step. No write may be lost, nothing may be read from half a copy, and p99 must stay under 50 ms.

**Options** (reasoned; only the last was built).

1. Swap the device and let the resync refill it. That needs no code, and still works. But the data has one copy
   meanwhile, and it can neither add nor remove.
2. Copy, then freeze the extents on every member, copy what changed, and change the map in one record, as journal 30
   sketched. A control node that pauses during the freeze would stop a redo ring until it was evicted.
3. *Chosen.* The map gains *shadows*: copies that are written and never read. New copies begin as shadows, and are
   filled under the resync's watch. A switch makes the old ones the shadows. Then they leave the map, and then they are free.

That is four records, with a round to all members between them, so members are never more than one step apart. Each step
can be read from the catalog: a new control node gives up a move that has not switched, and finishes one that has. Until
the switch, any change of members or of the disks concerned gives the move up too. That is cruder than tracking what a
returning disk lacks, and costs at most 1/128 of a disk in work.

## What the sketch had missed

- **A dead writer** may have reached the old copies and not the shadow. Whoever tidies up would find the copies equal,
  and leave them. So copies with a shadow never "agree", and are written again.
- **A resync** passes over what a switch has taken from its disk, while a slow member may still read there. It now waits
  for the switch to end before the disk comes online.
- **Plain files** are read from the copy that is written last. Two members on either side of a switch would disagree on
  which that is, so the switch takes a turn among the writers.
- **The gate** that waits for I/O by an old map was a fair lock: one long checkpoint write would have held up every page
  read behind it, three times in each move. There are now two gates, and new I/O takes the one that is not being drained.
- **The metadata log** cannot record its own move. Only the control node writes it, so that stops for the copy, and the
  switch is an epoch. A checkpoint comes first: older records may name files that lay where the log now goes.
- **Rot.** Each new copy is taken from the copy that it replaces. Taking the mirror would make two of one bad block.

## Do the tests notice?

Two planted bugs, not repeating a copy that raced and not waiting for members after a switch, each give a stale read in
the simulator. The six rules above were found by reasoning, and have no test each of their own. The storage layer's test
strikes the control node, another node, a disk or everything at twelve kinds of step: 432 seeds ran clean.

In the whole stack, a third of the seeds now change disks during their other faults. Of the first 370, seven failed, all
alike: the command waited two minutes for an instance that had gone silent. It now asks another after 15 s. Those
seven pass, as do 200 more.

## Measured

Three instances, six disks and 300 connections on one 32-core machine **that other work kept busy**, at the default 64 MiB/s.
Each p99, in ms, is of a 6 or 7 s run that began with the command, which took 2 to 9 s and moved 210 to 540 MiB. Holes are skipped.
The books verified and `check` passed each time.

| payments/s, load | no change | add | replace | remove | replace a dead disk |
|---|---|---|---|---|---|
| 10,000, 17 to 20 | 7.1, 9.4, 8.3 | 7.3 | 17.9 | 9.3 | |
| 20,000, 16 to 21 | 6.4, 6.4, 36, 8.5, 9.7, 18 | **51**, 15, 8.0 | **635**, 8.8, 16 | 6.6, 8.9, 23 | 5.9, 6.4, 7.9 |
| 20,000, 35 to 52 | 212, 157, 48, 791, 3,195, 25 | 32, 198, 2,073 | 313, 69, 737 | 512, 93, 22 | 393, 13, 19 |
| 20,000, 75 to 113 | 226, 404, 946, 151, 49, 41 | 549, 508, 54 | 356, 502, 81 | 37, 114, 42 | 537, 1,319, 83 |

In the last two rows the machine missed 50 ms without any move. To see whether the 635 was ours, ten replacements then
alternated with ten runs without, at a load of 20 to 31. With: 7.4, 7.5, 7.8, 9.2, 9.5, 12, 37, **123, 128, 191**. Without: 6.0, 6.8,
7.6, 8.4, 9.7, 13, 13, 19, **688, 1,090**. The three misses came at loads above 27. So a move usually costs little, and stalls of that size
come without one too; but these runs cannot show that moves never cause any. At `--rate 1GiB`, 288 MiB took 1.3 to 2.1 s, with p99 of 7.3 to 19.
It has not been measured at 40,000 a second, nor on separate machines.

## Not done

All bytes pass through the control node, which is often the hub, one move at a time. A replacement of a dead disk is no
faster than any other move unless the operator raises `--rate`. Space that a move frees is not punched out of a sparse file.
