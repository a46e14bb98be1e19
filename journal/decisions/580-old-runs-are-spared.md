# Old runs are spared while a site is away

**Problem.** A minute after a site's loss, compactions went on with one copy ([500](500-sites.md)). Within hours they would have rewritten the whole history, so one bad sector
at the other site lost rows that the absent one still had. A timer thus gave up a copy. And during the return, which takes hours, no pair was whole and all merges waited.

| option (reasoned) | why not |
|---|---|
| Let all merges wait | The audit's runs were ten deep after a minute. At 24 flushes stop. |
| Keep the replaced runs' files | The same space, and nothing could mend a new run from them. |
| Write two copies within the surviving site | New pairs, twice the room, and all would move back. |
| **Merge only the runs that never had a second copy** | Chosen. They form a stack of their own above the old one, so the depth grows by the logarithm of the absence. |

Flushed runs from before the loss would block the way down, so they are given a level as they are, tombstones and all.

**Which runs are young?** A member could note the files that exist when it sees the loss, but every restart would then begin another stack. A tag in a run's random number would make numbers collide.
A file's map already had a place for the epoch in which it was given extents, and the log's record always carried that. It is now filled for runs. A run without it counts as old.

**What it costs.** Expired and deleted old rows free no space. So once the disks are tight and the site has been away for a minute, old runs are merged after all: the next step would be 53100.
And the head of an old backlog cannot be cleared, which is a known issue. An exception for runs whose rows are all deleted was built and removed: a queue's tombstones stay in its leaves, so it never applied.

## The votes

They waited a minute only because compactions shared the timer. No safety rests on it, and a site that returns is compared in full before it counts anyway. They now leave after 10 s, like a disk's.
In the simulator the first had moved 12.2 s after the loss, and one is enough for commits to pass the far site. Moving at once was rejected: a cut of a few seconds would move two votes there and back.

**A wrong guess.** The first test lost rows although the runs were spared. It had damaged the wrong extents, having left out the disk's reserved megabyte.

**Going back was run once.** 0.4.0 opened disks with five such runs, removed a disk, settled payments and found all sound. So did the new program afterwards.
