# Resync: dirty maps in memory, and copies that take no lock

**Problem.** A returning disk must be made equal to its mirrors while eight nodes write to it, without
a pass over all its data, and without adding I/O to a commit.

## What may differ

Only the last option was built; the others were reasoned about.

1. A write-intent bitmap on disk, as in Linux md. It covers everything, but puts a durable write in
   front of the first write to each region, and random writes over 12 TB are all first writes.
2. The surviving disk remembers. It cannot know what an evicted node wrote only to the other disk.
3. *Chosen.* Each member remembers in memory where it has written, to 64 KiB, and forgets that when it
   has raised the cluster's stamp (every 5 s while it writes). A disk that returns with that stamp has
   all that was forgotten. One that has not is compared in full. So is any disk that is away when a
   member leaves, since that member's memory is gone, and it may have left stray writes.

The price of 3 is a full comparison of one disk after a double failure. We met it by accident: the
benchmark killed a disk just after a member had left, and the disk took 13 s to come online. With a
pause between the two it took 0.7 s. That was a 1 TB disk of holes, which are skipped unread. A full
one would take over two hours at the default 128 MiB/s, with service going on. A member that leaves of
its own accord now [hands its memory on](48-the-scrub.md).

## Copying beside writers

1. Lock each extent on every member while it is copied. A paused member or a dead control node would
   then block writes, perhaps to a redo log, until it was evicted.
2. A disk write that skips blocks written since some moment. Neat, but the disk is meant to be dumb.
3. *Chosen.* Members only watch the chunks being copied, and say which they wrote. Those are done
   again. After two lost races members also hold back, for a time that they limit themselves.

The first sketch repeated only the chunks that the copy had written. That is wrong on a second attempt:
a write may have reached the returning disk, been overwritten by the first attempt, and not yet have
reached the mirror. The two then compare equal, and differ a moment later. Every chunk that a write
touched is now repeated.

**Measured** (f25e9d1, real processes, eight writers, a busy machine). A killed disk was offline after
250 ms, and the slowest I/O took 248 ms. For a paused disk the slowest took 1.9 s. After 3 s away they
were online again in 0.7 s and 0.9 s, with every copy equal.

## What the tests found

A device that failed every write stopped the whole cluster. The disk ended its boot at each failed
fence, the cluster service took it back as "restarted", and so on: an epoch every 15 ms, none of them
published. A device that hung, under a server that still answered, was not noticed for 8 s. The
cluster service now takes both offline (ef60a12).

**Not covered.** If all disks of a pair restart together and one was rolled back by less than a stamp,
both stay online. Plain files and metadata raise the stamp before they answer, so they lose nothing.
Database files rely on their logs, which are cut only after a stamp.
This turned out to be wrong while instances stay alive; journal 35 has the fix.

## Equal is not durable

One seed in 40,000 (121467) left two mirrors different. A write had failed on a full device, but showed in its cache. The resync found the
block equal to its mirror, wrote nothing, and brought the disk online; a power cut then took the block from that copy. An unflushed
write of pages could have gone the same way. Every write that a resync *made* was durable, and we had not thought of those that it
*found*. It now flushes the disk before it ends. A directed test failed in 4 of its 12 seeds before that.
