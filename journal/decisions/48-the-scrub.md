# The scrub, a faster check, and fewer full resyncs

All figures are from a 32-core machine that was busy with other work. Options that were not built were only reasoned about.

## The scrub

**Problem.** Reads go to one copy, and most of a ledger is never read. So rot goes unseen until the mirror fails too.

**Who mends.** Storage cannot: for pages and redo only the owner knows which copy is right, and when it may be written. So the control node only walks the
files, an extent at a time, and each layer does its part with the locks that it has already.

- *Pages.* `check` tells damage from a write under way by forcing a checkpoint. The scrub looks again after 250 ms instead, and takes the page's lock to
  rewrite it. A false alarm costs one write. Pages that are blank on disk go to the tree layer, which knows whether they should be.
- *Redo.* The first idea was to mend nothing, and have a checkpoint cut the damage away. But zeros where a log ends [are now an error](33-damage-that-looked-sound.md),
  so unneeded places matter too. Each member rewrites its own ring, holding its log short of the place meanwhile. The checkpoint remains for a block that no copy has.
- *Plain files.* Two copies outvote a third. Between two, the scrub never guesses.

**Pace.** 16 MiB/s, and a pass a day: 12 TB then take 8 days, and a small database is not read without end. The bookmark is one block in a file of its own, saved
every 5 s. It could have been in the catalog, but nothing depends on it, and a damaged one must not stop a takeover.

**What it costs payments was not shown.** 3 instances, 6 disks, a million cached accounts, 10,000 transfers/s for 10 s, in turn, at a load of 48 to 58 (3003d9b and the faster check):

| scrub | p99 in three runs, ms |
|---|---|
| none | 46, 47, 67 |
| 16 MiB/s | 18, 59, 48 |
| 128 MiB/s | 42, 66, 29 |

The noise is larger than any effect, and the runs without a scrub miss 25 ms too. With uncached data at 5,000 transfers/s, p99 was 191, 303 and 181 ms without and
81, 81 and 406 ms at 128 MiB/s, but **the median rose every time**: from 4, 7 and 36 ms to 15, 23 and 175. There all disks share one device, which the payments need too.
The books verified after both series.

## A faster check

Every stage ran as one task. Now pages are compared 16 runs at a time, each parent of leaves gets a task, and a table is divided at the keys of its inner nodes
and read in parts on one snapshot. Indexes are compared by sums of SipHash in place of SHA-256. At most 8 tasks work on a tree.

14 million entries, caches of 256 MiB, just after a restart, in turn: **10.3, 9.1 and 9.0 s before; 4.0, 3.1 and 2.3 s after.** "Before" is 3003d9b, where the pages were
parallel already. Just after the load, at a load of 38, it took 5.5 and 6.5 s.

The only memory that grew with the data was a bit for each page, 375 MB at 12 TB. It now covers 2 TiB at most, drawn at random, so a leak in a larger database may take several checks to find.

## A disk that is away when an instance leaves

It was [compared in full](31-resync.md), since the instance took along its memory of what it had written: over an hour for 500 GB, after a routine restart of a machine with both.

1. Have the surviving mirror remember. That covers deaths too, but needs an argument for every write that an evicted node may put on the absent disk alone.
2. *Chosen.* A member that leaves of its own accord stops all new writes for good, and sends the others its memory, writes under way included. The control node
   uses it only if that departure is the next change of membership. In any other case it compares in full, as before.

So a drain or a stop costs no full comparison. **A death still does,** and so does stopping every instance while the disk is away.
