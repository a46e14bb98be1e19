# 250. What large work still cost the payments

## The problem

Journal 162 measured a few statements at 3,000 transfers a second. `scripts/office.py` now does every kind in turn, and tells for each the share of
payments that waited over 50 ms, and the longest wait. Its first run found that `CONCURRENTLY` was refused, and the rows below.

Three instances, 2 million transfers, 8,000 a second, 400,000 rows to an upload, and two more indexes while uploading. One run each, on a 32-core
machine that others kept at a load of 50 to 100, so only the large differences mean anything.

| | 1170f0d: seconds, longest wait | dd473ac: seconds, longest wait, over 50 ms |
|---|---|---|
| eight `COPY`s of 50,000 rows at once | 5.7, **1,483 ms** | 8.7, 159 ms, 3.7% |
| eight clients, 5,000 rows to a `COPY` | 7.0, **446 ms**; 2,359 ms in another run | 10.3, 139 ms, 2.8% |
| one `INSERT` of 400,000 | 10.4, 62 ms | 3.3, 32 ms, none |
| purge of 800,000 into an archive | 8.3, 60 ms | 3.9, 42 ms, none |
| new foreign key | **29.6**, 44 ms | 3.4, 23 ms, none |
| new column with a volatile default | 3.3, with the table held throughout | 5.4, 30 ms, none |

The two uploads from eight clients still missed 1% there.

## What was changed

**Large commits take turns.** A batch with random keys latches most of a delta, and a profile of the hub showed 30% of its time spent spinning on latches.
Now one commit of over 2,048 reads and writes runs at a time. If small commits are flowing, the next waits three times as long as the last kept its latches (twice, in the table above). It gets its
spare pages first: before, it did all its work once only to find that it lacked them. We first took turns only beside small commits. Alone, eight batches then
starved each other for up to 8 s, and one ended in 08007.

**Middling changes of a busy table become patches,** from 32,768 entries on. No pacing can shorten one commit.

**A patch is flushed beneath only where it would be hidden.** It used to flush its whole range, which for random keys is the whole delta, taking every leaf from
the hub. Now it copies the leaves of its keys. If a leaf has no entry for the key and defers to the runs, that is all that a flush would have achieved.

**A hold that keeps out only drafts.** Each patch ends the snapshots of other drafts on its table. They ran again, and after four losses held the table from the start: large work
stopped the payments only to get past other large work. Worse, one that lost in its last round kept its hold for the whole next run. Now it lets go, and runs again
under a hold that ordinary writers ignore.
*Not chosen:* before-images for patches, so that no snapshot would end. The last round, under the hold, might then have to go through another's million keys.

**Tables that are written anew follow the changes,** as indexes did: a changed row is converted from its before-image and its new value, and the entries are swapped. That serves volatile defaults,
new types and new primary keys. It cannot serve dropping a primary key, since an opaque key cannot be worked out again.

**Foreign keys** were checked 8,192 parents at a time, and each batch copied thousands of the parent's leaves. Now a quarter of an operator's memory is sorted at once.
A purge of parents reads only the deleted range of the children's index, if there is one.

**A role could still hold up writers of a table that it only reads,** without being large: a transaction that keeps losing takes a turn on all that it has read, for up to a second.
Those tables are now left out of its turn, or have it for 10 ms. If that is not enough for 200 ms, it becomes a draft. Its test found that a transaction with `pg_sleep`
in it could run again for ever, since the check before the sleep reset its count of conflicts.

**A report that began while another instance was leaving** got 40001. The leaver listed the open snapshots before it sent its before-images, and spoke for no later one. It now lists them
when it can commit no more, and opens none after that. A test that begins reports all through a restart failed in half of its seeds before, and in none of 100 since. We take this to be the 40001
that was once seen after a rejoin, but have no log of that.

## At 40,000 a second

**Between machines it failed** (54d5a5b; eight instances 1.5 to 3 ms apart, 5 million transfers to begin with). An index took 59 s, and payments waited 2.7 s at its end. A unique index had not caught up after 120 s.
One `COPY` of a million rows kept the rule (125 ms); eight at once cost up to 243 ms, and batches 289 ms, with p99 over 50 ms for seconds.

Loopback had hidden serial round trips in catching up. Each 2,048 changed keys took up to 16 copies of leaves one after another, and each 128 entries a commit that fetched its leaves first. By that count a round
gets through 25,000 to 45,000 rows a second, so the rounds stopped shrinking at over a second. Now there is one lane for each leaf, eight look-ups and 32 commits are under way at once, and a
foreign key looks each parent up once in a round. Between machines (877c312, 4 million transfers growing to 20, statements of 400,000 rows, one run) an index then took 17 s and a unique one 10,
and no payment waited over 248 ms in any of 25 jobs. Over the whole run p99 was 39 ms. But in six jobs more than 1% waited over 50 ms: both indexes, both uploads from eight clients, an update and a purge of parents.
A new foreign key and a `NOT EXISTS` report did not end within their 60 s. The books were not verified.

On one machine at 96328ff, three instances, 2 million transfers to begin with, one run each at a load of 15 to 30:

| | seconds | over 50 ms | longest wait |
|---|---|---|---|
| index; unique index | 7.5; 7.3 | 0.1% | 76; 68 ms |
| `COPY` of 400,000 | 9.5 | 0.03% | 76 ms |
| eight of 50,000 at once | 6.6 | **1.2%** | 115 ms |
| eight clients, 5,000 to a `COPY` | 17.0 | 0.1% | 62 ms |
| purge of 600,000 into an archive; from a table that is referred to | 10.8; 11.7 | 0.2% | 93; 112 ms |
| insert and purge of 100,000 accounts | 0.7 | **1.05%** | 76 ms |
| check; new column; with a volatile default | 5.1; 0.1; 15.8 | 0.7% at most | 53; 18; 114 ms |
| summary; `CREATE TABLE AS`; five reports | 0.3 to 7.3 | 0.5% at most | 97 ms at most |
| foreign key | 32 | **2.9%** | **688 ms** |
| the same, once it looked parents up once in a round | 11.8 | **2.8%** | **324 ms** |

The foreign key still misses. Its rounds look up every changed account and every new parent in the hottest table, and the members are asked about those a thousand at a time, in turn.

## Uploads against PostgreSQL: missed

A million rows with two random unique keys and two more indexes, into a table that has a million, with no payments. One run each at 34d7d2f, on the same busy machine:

| | ours | PostgreSQL |
|---|---|---|
| one `COPY` | 8.6 s | 16.7 s |
| eight of 125,000 at once | 10.5 s | 4.1 s |
| one client, 5,000 to a `COPY` | 42 s | 23 s |
| eight clients, 5,000 to a `COPY` | 35 s, with turns; without, 08007 after 26 s | not run |

A batch of 20,000 entries keeps its latches for about 100 ms there, on one thread. The profile is flat and all cache misses: each leaf is searched about five times, a whole pass apart.
A commit is one record under all its latches, so more threads need another design. Eight files at once go the other way, as patches, and there the first must flush four whole B-trees and the others check their keys again in turn.

## Testing

`clearing.rs` runs uploads, purges, indexes, constraints, new columns, types and keys, summaries and spilling reports on the tables that payments write, under faults.
Each client changes only its own rows, so the test can keep the books serially and compare every row.

## To repeat

`scripts/office.py --help`, and `scripts/against-postgres.sh target/release/conclave 5433 uploads`.
