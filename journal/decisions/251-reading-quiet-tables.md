# 251. Reading tables that nobody writes

## The problem

TPC-H took 2.3 times as long as in PostgreSQL (journal 106). A snapshot copied every leaf from another cache, and read every long stretch of a run from the disks, each time.
And each place that it read cost a question to every member, so sparse joins were two to three times slower on eight instances than on one.

## The design

**One question for many reads.** After four reads of a tree that have found no before-image, a reader asks about the whole tree. An empty answer stands for every read that was
made before the question left, so concurrent reads share it, as commits share a write of the log. The first change anywhere ends that for the snapshot.

**Keep the leaves.** If the tree has stayed untouched for 10 ms, they are fetched with ordinary shared locks, while an eighth of the cache is free beyond what runs use. So no new protocol decides
whether a copy is current, and a table that payments write is never locked. *Not built:* a cache of decoded batches, valid while no member has written the tree. Every commit would have had to note its trees.

**Cache the runs' blocks** for long scans, if all of the tree's runs fit the block cache.

**Whole keys are looked up a thousand at a time,** with one question, whether or not the table is quiet.

## The figures

All on a 32-core machine that others kept at a load of 50 to 100. There each PostgreSQL backend gets the share of a whole cluster, and our eight workers got about three cores.

A join of a million rows through the primary key, in ms, three runs:

| keys | before, one instance | before, eight | 34d7d2f, one | 34d7d2f, eight |
|---|---|---|---|---|
| all | 106 to 120 | 163 to 176 | 115 to 129 | 194 to 233 |
| every 50th | 130 to 145 | 247 to 306 | 41 to 54 | 56 to 59 |
| every 1,000th | 18 to 22 | 58 to 73 | 12 to 14 | 17 to 22 |

TPC-H at scale 1, loaded through one instance and queried through another, with caches of 3 GiB, a little after 34d7d2f and at a load of 35 to 55: **the geometric mean is 0.82 of PostgreSQL's time, and the worst
query takes 1.88 times as long** (medians of three runs, alternating; all answers agree). All 17 reports on 4 million transfers, with caches of 1 GiB, at 96328ff: 0.29 and 2.02, in one run.

TPC-H with caches of 1 GiB, just before 34d7d2f and at a load of 70 to 100: the geometric mean was 1.19 times PostgreSQL's time, and the worst query 2.89 times
(medians of two runs; all answers agree). That misses the mean. The old code was not run on that machine, and the new not on a quiet one.

## Wrong guesses

- The join of every 50th key was not slow for its questions. It was planned as dense, and so read the whole table for each batch of left rows, even the first of 16. Density is now judged for each batch.
- A list of 100 values is too long to be tried on the sample, and was taken to keep 40% of the rows, so it scanned instead of using its index.

## Left

A `WITH` query is still run once for each use (query 15). Rows are decoded one at a time: about 200 ns for each of query 6's, on that machine.

## To repeat

`scripts/against-postgres.sh target/release/conclave 5433 tpch joins`
