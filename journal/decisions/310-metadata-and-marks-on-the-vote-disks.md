# The metadata, marks and checksums on the vote disks

## The problem

A takeover believed one disk that said "the metadata log ends here", and a read believed one copy of a mark. Receipts, labels and notes each covered
some histories, and each left a narrower loss, as a server forgets when it restarts. Two such losses were known issues with tests.

## The choice

Every vote disk has a copy. A write goes to all that are not offline, and a reader, a resync or a move needs sound copies in two failure groups.
Receipts, labels, their shelves and turns, notes and the two formats of logs on pairs are deleted. A disk group needs three vote disks.

- **Explicit maps.** Each extent lists its place on each vote disk. One address on all disks would have made a vote's move free of records. But every
  disk would have to keep that range free, and after the disks had once been full the marks might never grow again. Not built.
- **A vote moves by gaining a copy first.** The new disk is written by all and read by none, catches up as in a resync, and then gets the seat in one epoch.
- **A disk that is catching up counts towards a write's quorum.** The design asked for three online. But a resync writes a checkpoint, so with two online
  the third could never have returned. Only readers need disks to be online.
- **Each takeover writes a checkpoint of its own,** named by its epoch. Then no place of a log ever has two different frames, and the whole rule is:
  the log ends where two groups have its checkpoint and its filler. Terms in each frame would spare that write, but need rules for stale frames and stale checkpoints.
- **Vote disks keep a 512th of all free space** from the pairs. Otherwise one that fills first would stop the marks from growing, with other pairs empty.
- **A truncation of checksums is recorded,** and older sectors then read as blank. Zeroing them was not enough: a disk that dropped the zeros had the higher version.

## Wrong guesses

- **"The absences can go."** They were deleted, and put back before any run. In three failure groups, rot in one and a mere restart of another leave a resync with
  one sound source. Only the list of what the returning disk has missed lets its own copy count as the second. Five groups would not need it.
- **"A mark that cannot be read is simply lost."** The first version overwrote it with a value that no page reaches. The test of sectors that heal then lost 328 pages
  for good, on three votes, with both copies of each page sound. Now the mark keeps what is left and gets a bit of doubt, which
  `check --repair --trust-damaged-marks` clears. That test passes unaided on five votes, and on three with that command.
- **"A liar is free in three groups too."** A disk that drops fillers or a checkpoint cannot deny anything. In 540 seeds, 8 stopped with one liar and one other faulty
  group of three. So below five groups the simulator counts a lie as a fault that shows, too. Two more seeds had destroyed both disks of a pair.
- **"Two faulty groups of three may simply stop the cluster."** With one vote disk behind and another rolled back, 20d960c served all rows from the third, and the first
  version waited for ever, with no flag to end that. Now the verdict leaves one group online if another shows an old stamp: that is the one liar, so the last can be
  believed, and refills the others. A blank disk proves nothing, and takes `--give-up-missing-disks`. The logs' rules did not change: the refilled seats' old fillers
  deny what they never had, and where they cannot, `--give-up-damaged-log-ends` remains.
- **"A disk that fails to read is as good as away."** The whole-instance simulation got "no copy matches its checksum" in a passing read error. A resync at that moment
  would have set marks aside for good. It is now `Unreadable`, and is tried again.
- **"A rebalancing ends by itself."** Vote disks are fuller than others, and two seeds never ended theirs beside busy files. Evening out now stops at half as much again as was planned.

## What stays

In the checksums of plain files a sector of zeros is sound, so that a large file costs no writing. Zeros there therefore count as a lie.

Clusters with three failure groups stop sooner than they did: with rot all over one disk and any others restarting,
2 of 70 seeds of the instance's `one_bad_disk` needed the operator. That test now keeps to the budget, or spares those files.

## Checked

`budget.rs` of storage and of pages draw faults from the budget, with moves, resyncs, power cuts and torn blocks. Of 5,000 fresh seeds of the first, one failed: it zeroed checksums that were already garbage,
which is the known issue above. The faults now leave those places alone.
Five planted bugs are each caught by a directed test: one group is believed, a resync copies from one, a write skips a vote disk, damage denies a frame, and a stale disk does.
Random faults are a poor net for those: they first caught the first of them at seed 643.
