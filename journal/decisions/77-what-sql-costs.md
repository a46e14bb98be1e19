# What the SQL layer costs, and what testing it found

All figures are from a 32-core machine that was two to three times oversubscribed with other work, so
they are high, and good to about a third. One instance, 200,000 cached accounts, 200 connections, 20,000
transfers a second offered; `perf` samples, by the crate of the function that they fell in.

| µs for each transfer, at 6bce2c9 | procedure | pipeline | one message |
|---|---|---|---|
| `sql` | 8.4 | 8.7 | 10.9 |
| `value` and `syntax` | 0.7 | 0.6 | 5.0 |
| allocator and `memmove`, for all layers | 7.9 | 10.2 | 10.5 |
| `tree`, `transaction` and `pages` | 15.4 | 14.3 | 17.3 |
| kernel | 20.6 | 17.7 | 23.4 |

The aim was about 10 µs for the procedure, and the first version met it, if a share of the allocator is
not counted too generously. The profile is flat: no function of this layer has 2% of the process.

**A change that gained nothing.** Evaluating an expression was an `async fn`, with 2.2% of the samples.
As a plain function that returns a ready future (6bce2c9) it has 0.6%, but its callers have the rest:
the layer's time, relative to the tree's in the same run, was 0.78 before and 0.79 after. It stays
because it is no longer. Removing the four atomic counts on shared routines was reckoned at 0.3 µs, and
not tried.

In bulk, on one core: `COPY` in takes 1.2 to 1.5 µs a row, `COPY` out 0.6, an index build 1.1 to 1.5,
and `sum(balance)` 0.2. A load runs on its client's task alone; sorting runs beside it is the next step.

**Reading back an update.** pgbench's script updates an account and then selects it. By the design
only `FOR UPDATE` and `RETURNING` queue, so two clients that met on an account failed: 14 of about 25,000
transactions, at 600 connections on a million accounts. Showing a row that the transaction has written
now queues too (449bb6c), and the same run had no failure in about 30,000. The first attempt changed
nothing: the row came from the write buffer, so after the wait nothing was checked, and the stale value
left. It was a legal answer, and the commit then failed. Joining a queue now forces the check.

**Found by tests and review, not by design.**

- A join whose first input was a single row claimed to be in any order, though its partners were not.
  Random queries on a table with keys and on one without had missed it, since their joins only counted
  rows. The comparison with PostgreSQL found it.
- Rows of a held table were read outside the transaction even to be updated, which would have left the
  pieces of long values behind. Found by reading the layer below.
- A load hung for ever when its instance was evicted, on real machines. A thousand simulated evictions
  in the middle of a load did not do it again, so what it waited for is not known; presumably a task that
  had died with the incarnation. A session now races every request against the eviction, and so no longer
  relies on each layer below to fail promptly.
- A long key with a long value split a leaf a hundred ways, and the next commit spun for ever looking
  for the pieces. The test was meant to check an error message.
- Statements with a few words changed, 2.9 million of them, found nothing. Two thirds did not parse,
  and an eighth succeeded.
