# Files are loaded among old rows, and beside each other

**Problem.** The bench loads a history in ages, each over all keys. The first went in at 2.5 million rows a second. The later ones,
an eighth of the rows, took most of the time: 100 million transfers needed 7 minutes, so 800 million could not be tried. A bank's
files go the same way. Reading the code gave three causes.

1. **Each key was looked up alone.** A large `COPY` proves that its keys are free. With few filter planes in memory, one key in eight
   cost a read, and a lane waited for each. Now `Levels::get_all` takes thousands of keys. It reads the missing planes of a segment if
   they are smaller than the blocks that they may save, and then all remaining blocks at once.
2. **Each patch ended every older snapshot of its table** (journal 162), so rival `COPY`s checked their keys again after every commit.
   The before-image that a patch leaves now names its range of keys, and only a snapshot that asks about that range is given up.
   A report on last year likewise outlives a load of this year.
3. **All flushed runs went down in one compaction.** After a load that was 20 GB on one core, and nothing else could go down meanwhile.
   They now go a gigabyte at a time, the oldest first.

**Not built:** merging the patch with the runs beneath it, which reads all of them, and keeping the planes in the block cache, which a
load would only flood.

**Wrong guess.** The bench's slices of transfers were taken to be disjoint. They overlapped by a few keys at each cut, which made every
one a rival of its neighbours, and forced a merge where a move would do.

**Measured** on eight 8-core instances with 1 GiB caches, 24 disks and TLS, one run each, with
`conclave bench --case customers --history N --steps load`:

| | transfers | took | rows a second |
|---|---|---|---|
| before (cc5c818) | 100 million | 7 minutes | 0.7 million |
| with 1 and 2 (3267f37) | 800 million | 514 s | 4.7 million |

The one client machine seemed to be the limit then, so the bench can now load and verify in shares (`--share`). For loading that was a wrong guess ([193](193-eight-hundred-million.md)).
