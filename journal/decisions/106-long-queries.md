# 106. Long queries: planned twice, and run on several threads

## The problem

At bd4fd95, on a busy machine, one run each: of 17 reports on 4 million transfers, seven ran out of memory and four took
over 30 s. Of TPC-H's 22 queries at scale 1, eleven took over 20 s and one ran out of memory; the rest took 16 times as
long as in PostgreSQL. The rules reached every table by key, and on a snapshot each key costs a round of messages.

## The design

**Plan twice.** A statement keeps its plan by rules, and its tree as the binder made it. A reader that proves long is
already moved to a snapshot, and that is the signal to plan again by cost. So a payment's plan never depends on
statistics, there is no `ANALYZE` to forget, and the second plan knows the parameters. The alternative, statistics in
the catalog, would make each refresh a change of schema. We did not build it.

**Samples, not histograms.** 128 stretches of each table are read, and each condition is run on up to 3,072 of their
rows. `LIKE`, functions and conditions that go together need no rules. The same sample gives the keys at which to cut a scan.

**Parts.** Any node can be divided into cursors whose rows, end to end, are its own. Workers take parts, so there is
no exchange operator, and orders survive. A worker holds one of half the threads only while it is being polled.

**Subqueries are not rewritten.** `EXISTS` and `IN` as conditions become joins. Any other subquery with an equality
stays as it was, but reads the partners that a hash join found in place of its table. Nulls, empty groups and `LIMIT`
then need no thought. Its error is kept back until its value is asked for.

**Lookups.** The keys of up to 16,384 left rows are sorted and read together: as one range where they are dense, and
32 at a time where they are not. With the left side in key order that is a merge join.

## The figures

A quiet 32-core machine, at a23356f. Three instances with 4 GiB caches; loaded through one and queried through
another, with eight workers. PostgreSQL 15 had 8 GB, `work_mem` of 256 MB and its usual two workers. Seconds: the median of
two runs for the ledger and three for TPC-H, alternating; our worst was within 20% of it. All the answers agree.

| ledger | ours | PostgreSQL | | TPC-H | ours | PostgreSQL | | TPC-H | ours | PostgreSQL |
|---|---|---|---|---|---|---|---|---|---|---|
| totals | 0.25 | 0.17 | | 1 | 1.19 | 1.89 | | 15 | 1.63 | 0.32 |
| by-day | 0.34 | 2.73 | | 2 | 0.45 | 0.31 | | 16 | 0.59 | 0.21 |
| by-payer | 0.42 | 0.73 | | 3 | 1.33 | 0.42 | | 17 | 1.04 | 0.83 |
| by-pair | 0.53 | 4.70 | | 4 | 1.13 | 0.18 | | 18 | 1.22 | 6.46 |
| net-positions | 0.77 | 1.11 | | 5 | 1.16 | 0.28 | | 19 | 0.34 | 0.09 |
| duplicates | 0.49 | 3.78 | | 6 | 0.80 | 0.28 | | 20 | 1.22 | 0.22 |
| counterparties | 1.99 | 2.31 | | 7 | 1.31 | 0.34 | | 21 | 3.15 | 0.66 |
| distinct-pairs | 0.37 | 2.95 | | 8 | 1.50 | 0.21 | | 22 | 0.42 | 0.27 |
| running-balances | 1.28 | 6.80 | | 9 | 1.41 | 1.07 | | | | |
| largest-of-each | 2.32 | 3.20 | | 10 | 1.32 | 0.47 | | | | |
| cumulative-volume | 3.80 | 3.20 | | 11 | 0.42 | 0.11 | | | | |
| transfers-without-debit | 0.90 | 2.64 | | 12 | 1.20 | 0.44 | | | | |
| unbalanced-transfers | 0.95 | 7.98 | | 13 | 0.38 | 1.34 | | | | |
| entries-against-transfers | 1.73 | 3.37 | | 14 | 0.87 | 0.31 | | | | |

The geometric mean of these 14 is 0.35 of PostgreSQL's time. The last three reports were cut off by that run's time limit; on
the busy machine, on an earlier build, they took 0.6, 2.6 and 0.4 of it.

**TPC-H misses its target:** the mean is 2.3 times PostgreSQL's, and ten queries take over three times as long. Query 6 is
a plain scan, and shows the floor: 0.8 s for 900 MB. A snapshot copies each leaf from another cache or from disk, and
keeps none, while PostgreSQL reads its own memory. We did not measure tables that are in runs, which every instance caches.

A join of a million rows through the primary key, in ms, three runs:

| keys | one instance | eight |
|---|---|---|
| all | 118 to 179 | 157 to 201 |
| every 50th | 144 to 201 | 297 to 305 |
| every 1,000th | 22 to 27 | 70 to 72 |

So it is nearly the same for dense keys, and **not for sparse ones**: each place still asks every member for its
before-images. One question for a whole wave of ranges would mend most of that.

With large groups and joins running on the hub, at 20,000 transfers a second, the longest wait was 18 ms, in one run of 10 s.

## Wrong guesses

- We took rows and futures for the cost of TPC-H's scans. A quarter of query 6 was parsing `date '1994-01-01'` for
  every row: a lifted literal is a parameter, and its cast may depend on the time. The second plan now folds it. With that,
  tests made while a row is decoded, and no future for a row at hand, the query's CPU time fell from 8.5 s to 1.8.
- A lookup found out that its keys were dense only if two of them shared the first leaf, so with a key every third leaf
  it sought each one. Now the planner tells it. The instance's CPU time fell from 4.4 to 3.0 s for query 4, and from 11.5 to
  8.2 s for query 21 (busy machine, one or two runs). The tables above are from before that.
- A join that spilled lost the order of an `ORDER BY` *below* it, where a subquery of the select list had become a
  join. The test that runs each query with and without memory found that before it landed.
- On a busy machine the kernel gives each PostgreSQL backend the share of a whole local cluster, since each has a session
  of its own. Ratios taken there are of little use.

## Left undone

The last merge of a sort is serial, and so are the window or the `count(DISTINCT)` above it. A `WITH` query is run once for
each use. A transaction that writes gets the joins and the spills, but neither costs nor workers.

## To repeat

```sh
scripts/reports.py ledger CONCLAVE_URL POSTGRES_URL --load 4000000
scripts/reports.py tpch CONCLAVE_URL POSTGRES_URL --load 10000
scripts/index-join.sh target/release/conclave 5433 1 8
```
