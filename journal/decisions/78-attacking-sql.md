# Attacking SQL from outside

An independent review ran hand-written cases and a new query generator against a 3-instance cluster and
PostgreSQL 15. All figures are from single runs on a busy 32-core machine, and a debug build where it says "after".

**What held.** About 24,000 generated statements over random keys and indexes of 15 types, with nulls, orders, limits,
joins, windows and updates that move keys, showed no difference. The planner was the first suspect, and wrongly so.
Hermitage's anomalies across two instances were all prevented. Writers, `COPY` in and out and ten kinds of schema
change raced for 25 s, and the books added up.

**A crash.** `BEGIN; SELECT a FROM t FOR UPDATE` on a table without a primary key ended the instance. A scan decodes
only the columns that are used, and the queue needs the row's key. With a primary key that was not selected, all rows
shared the queue of a null key, and none met a reader that came by the key. It showed as a `FOR UPDATE` through a unique
index that did not wait. Queues are joined only inside a block, which is how 2.9 million mutated statements missed it.

## Who sees a statement's changes

All changes were worked out before any was made. That is right for the statement itself, but PostgreSQL's volatile
functions see the rows done so far, so `INSERT … SELECT running_balance(…)` silently stored other numbers. Stable
functions in `RETURNING`, and subqueries beside a function that writes, had the opposite fault, and saw too much.

- *Refuse these statements* (reasoned only): a few lines, but it also refuses `SELECT settle(…) FROM requests JOIN accounts`.
- *Read as of a savepoint* (chosen): the undo list already has every overwritten write, so each write only needs to know
  its place in it. A statement takes a savepoint only if it has routines or rereads its target; `CALL settle` takes none.
  It also replaced three refusals. A key that was written n times since takes n steps to read.

Changes are made row by row only if a volatile function can reach the table, so that other inserts remain bulk loads.

## Large updates and deletes

Changing one row of a million by a column with no index got 54000, and updating 400,000 rows got 53200. Now the second
run holds the table, scans it outside the transaction, and reads again only the rows that it changes (1.3 s after). If
those are too many, it writes the table anew (400,000 rows in 3.3 s, 1.4 million in 11 s, after). The old keys go to a
scratch tree rather than a set, so memory does not grow with the table.

The first attempt still got 54000: a restart insisted on all the leaves of the failed run, which were too many to keep,
and that error ended the transaction before the second run began.

## An insert that evicted an instance

Filling a table with 20,000 rows through one instance and emptying it through another, to see space reused (it was),
made 3 inserts of 8 end with 57P03 after 10 s or more, and twice evicted the other instance for an overflowing link.
The delete's merges had outdated the hints, so every row of the commit walked down from the root by itself, all at once,
borrowing the same few inner pages: 92,000 and 123,000 copies in two runs. Descents now go 256 at a time and share their
copies. Six rounds then borrowed at most 1,025 pages each, and took at most 0.7 s.
