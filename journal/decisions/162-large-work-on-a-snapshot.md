# Large work is drafted on a snapshot, and holds only what it writes

**Problem.** A transaction that read more than could be latched at once kept writers out of every large table that it *read*, for as long as
it lasted. A role that could only select from the accounts stopped all payments. An index stopped them for 13 s.

**Design.** Such a transaction becomes a *draft*: it reads a snapshot, notes the ranges that it has read, and buffers its writes. A *hold* is
a row of the catalog that keeps writers out of a table; one that *bars* keeps readers out too. A draft holds only tables that it writes.
It takes its place in history in one of two ways.

1. **At its hold.** It works with nothing held. To commit it *catches up*: it opens a newer snapshot, and compares the changes in between with
   what it has read. The old snapshot's before-images name exactly those keys. When a round is short it commits its hold, does one more round, and
   commits its writes together with the end of the hold.
2. **At its snapshot.** If something that it read has changed, it runs again with the hold committed *before* the snapshot. Nothing is left to check.

**Why it is right.** Let P be the cut of the draft's last snapshot. The rounds show that all its reads are true at P. P lies between its start
and its answer, which gives real-time order. Its writes appear later than P, so nobody may read or write them in between, and nobody does: every transaction and
every snapshot reads the schema version, so whoever comes after the hold sees it, waits, and starts again. If the draft read only tables that it holds, they
stand still until the commit, P may be taken to be the commit itself, and readers need not be barred. A hold is void once its instance is evicted, which can then not commit.

**A round misses no change.** A commit takes its stamp and then hands in its before-images, so one with a stamp below the new cut could hand them in after
they were asked for. A commit that finds the clock in a later era after handing them in therefore takes a new stamp. The cut moves every clock before the round asks.

**What counts as a change.** By default, any change in a range that was read. Some statements know better, and leave a *watch* instead:

| statement | a changed row matters if |
|---|---|
| `DELETE`, `UPDATE` of one table | it passed the statement's condition before, or does now |
| a check of a foreign key | a parent is gone, or a new child has no parent |
| a new `CHECK` or `NOT NULL` | it now violates that |
| `CREATE INDEX` | never: its entries are changed in the private tree. A duplicate counts as a change |

In any case a change to a key that the draft writes counts.

**The catalog.** A draft notes the names that it looks up, and commits only if none of them has changed. Its own changes of schema are made again on
the catalog of that moment. If they go beyond new relations and the tables that it holds, it holds what it reads as well; only an administrator can cause that.
*One deviation:* a definition becomes visible at the commit, not at P. Between the two, others are told that the table of a `CREATE TABLE AS` does not exist, as in PostgreSQL.

## Changes of any size: patches (L9)

A large statement sorts its new entries and tombstones into private runs, a *patch*, which the draft's later reads see. It commits by listing them
above the tree's other runs, under a new generation, in the transaction that ends the hold. That changes answers without touching a leaf, so:

- **Older entries in the delta must lose.** After its snapshot the draft flushes the patch's range, and repeats any slice whose trim was refused. An entry that is in
  the delta afterwards was written since the snapshot, and the rounds show that the patch has no such key. Every leaf of the range then defers to the runs.
- **Concurrent transactions must notice.** The commit raises the schema version, which all of them have read.
- **Nobody may use an older manifest afterwards.** The commit also raises a counter in the root tree. An instance that loads a catalog and finds it raised reads the
  manifests before anyone can use that catalog. The manifest records the generation as its *floor*, and findings from below it are ignored.
- **Older snapshots must not see it.** They pin no runs, and there are no before-images. The commit leaves one before-image under a reserved key of the tree, and a member
  that has one from the cut on gives the snapshot up for that tree. A reader asks after it has read, so it cannot miss that.

**Not chosen: a fresh tree that takes over the old tree's runs.** It needs none of the last three, but its delta starts as one empty leaf under full traffic (journal 86),
every change made meanwhile has to be copied, and two manifests would share files.

## What testing found

The simulator runs purges, updates, summaries, indexes and constraints beside small transactions (`office.rs`), and catches a planted bug against each of: the rounds,
the bar, the flush, the manifests and the snapshots. It found that two drafts which flush the same range refuse each other's trims for ever, so a loser now backs off at
random. Reading the code again found that a draft which gave up its holds to let another pass must not have had them at its snapshot: it keeps nothing of what it reads of a held table.

**Bulk loads** now sort through runs, and a result larger than half the cache stays in them. A file costs a change of the metadata, about 30 ms in the simulator, so a
batch is never smaller than an extent, and only the last output is stamped.

A draft at first checked only an insert's patches against the keys written meanwhile, since any other entry changes only with its row. But whatever moves an index entry from
the runs into the delta without changing the row would then hide the patch's tombstone. Every patch is checked now.

## Measured

One run each at about af6045d, on a 32-core machine that others kept at a load of 100 to 160, so these are upper bounds. Three instances with caches of 512 MiB;
`conclave bench --case customers --accounts 100000 --history 1000000 --steps load`, then `--steps run --rate 3000 --connections 100` around each statement, sent by `psql` to the second instance.

| beside the payments | took | p99 | longest payment |
|---|---|---|---|
| nothing | | 7 ms | 13 ms |
| `CREATE INDEX ON transfers (payer)` | 2.0 s | 10 | 24 |
| the same at 12,000 a second (19 and 33 ms without it) | 4.5 s | **111** | 137 |
| `ADD CHECK` | 0.8 s | 10 | 22 |
| `ADD FOREIGN KEY (payer) REFERENCES accounts` | 4.3 s | 14 | 26 |
| `INSERT` of a million transfers with random keys, and that index | 3.4 s | 10 | 26 |
| `UPDATE` of 300,000 | 0.5 s | 11 | 30 |
| `DELETE ... RETURNING` of 200,000 into an archive | 1.1 s | 13 | 43 |
| `DELETE` of 800,000, by a scan of the whole table | 2.0 s | 10 | 17 |
| `CREATE TABLE AS` of 80,000 sums, twice | 7.1 and 1.0 s | **51 and 153** | 84 and 212 |

The last wrote its rows in the commit that changes the schema version, which every payment waits for. A draft now loads them in bulk first:
0.7 and 0.5 s, with a p99 of 20 and 12 ms and a longest payment of 44 and 25 (26b5956).
Six `COPY`s of a million sorted rows each, at once into one table, took 4.2 s. A role that stored the sum of 5 million accounts and then slept for 10 s cost a payment at most 82 ms.
Nothing here was measured at 40,000 a second, or beside PostgreSQL.

## Not done

- Each patch ends the older snapshots' reading of its table, those of other drafts included. Concurrent large `COPY`s keep their patches, but check their keys again.
- The flush before a patch runs at the draft's instance, and takes the delta's leaves from the hub for a moment.
- A large `DELETE` from a table that is referred to reads its children whole, even where an index would do.
- A transaction that is *not* a draft, and fills a new table with up to 24 MiB of rows, still writes them in that commit. For 80,000 rows payments waited up to 186 ms.
- The audit has no large work of these kinds; only the simulator judges it under faults.
