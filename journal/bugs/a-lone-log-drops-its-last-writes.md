# The only online copy of a log dropped its last writes, and nobody noticed

**How it showed.** A log was down to one copy, that disk lost the last write, and the instance died. The commits were gone without an error. A directory could lose a whole log in that way,
and the storage metadata a file. If the lone copy was destroyed instead, and every instance crashed, the copies that returned could not be shown to be current: no instance started.

**Cause.** Only a log itself knew where it ended.

**Fix.** Every disk keeps a few *notes* beside its fence record. They only rise, a fenced member cannot raise them, and a disk gets those it missed before it comes online.

- While a log may have one copy online, its writer notes its end before it acknowledges. It also does so as soon as that state begins. A log that is shorter than its note
  waits for the disks that are away, and is then an error. If the writer died before the first note, sealing waits for a second copy.
- So a commit is either noted or on two copies. A filler that a resync has set aside therefore shows the end of a log, if only one copy is destroyed
  and no blank or old disk has been brought in since the log began.
- Every write of a directory is noted. An older one is refused, and one that is set aside is used if it is not older.
- While any copy of the metadata is away, its end is noted, with a checksum of all frames. A takeover that finds damage also reads the disks that are coming back,
  and accepts what leads to the note. Without a note those disks are current, and if only one copy is online it waits for one of them.

**Rejected.** Noting every commit would need no wait, but adds a durable round to all disks to each. Noting every change to a file was tried, and made moves 25 to 45% slower than their rate.
Refusing to commit on one copy stops the cluster for as long as the disks are away.

**What is left.** The wait needs `--give-up-missing-disks` if the disks are gone for good. With two failure groups, one machine that has an instance and a disk could cause it, until [receipts](a-machine-with-a-disk-is-waited-for.md).
Where a frame of the metadata is destroyed, and the first returning disk has another in that place from a dead control node, the checksum refuses it, and it stays an error.

**Tests.** In redo, `lone_copies::*`, and three in `set_aside` and `ends`, two of which were known issues. In storage, the last four of `metadata`.

**Cost.** A durable round to all disks for each write of a directory, and a read of all disks for each sealing and takeover. With disks of two groups away, or of one of two, such a round for each group commit.
With a copy of the metadata away, one for each of its writes. None of it was measured. A disk's header has format 2, and the directory has a new field in format 5.
