# What a transaction has been promised

**Problem.** Snapshots are a tactic: long queries, cursors and reports move onto one, and a lost one is replaced. But a client can tell, and in eight ways it was shown rows that its level forbids.

**Chosen.** `Work::promise` gives one of four values, from what is fixed by the first statement. `keep_promise` precedes every answer. A run that has broken the promise runs again, and gets 40001 if an earlier answer would change.

| the client | is promised |
|---|---|
| names no level, and may write | a serial order |
| names `REPEATABLE READ` or `SERIALIZABLE`, or no level and `READ ONLY` | one snapshot |
| asks for `READ COMMITTED`, and was given it or is `READ ONLY` | the latest rows for each statement |
| asks for it otherwise | a serial order and the latest rows, or 40001 |

| question | options |
|---|---|
| A `READ ONLY` transaction that only asks for `READ COMMITTED` | Keeping it serializable gives 40001 to every report of a busy table that a driver begins so. Giving it the level answers as PostgreSQL does, and what cannot write overdraws nothing. **It gets the level.** |
| A cursor beside fresh statements | Reading it to its end is bounded by memory, and 40001 would meet each loop over a large table. **It keeps its snapshot and its catalog,** which the transaction exchanges for its own during a fetch. One that calls volatile functions cannot, and falls to the check. |
| Telling that an old snapshot will do | Whether a batch had before-images is free, but an old enough copy of a page needs none. **A new snapshot is opened,** and the tables that were read are asked for any change in between. |

**Cost,** not measured. That check takes a round to all members for each statement on an old snapshot. Whole transactions pay a comparison.

**Left.** A transaction that names no level and has moved to a snapshot stays there until it writes or locks. Its answers are right for the serial order in which it comes first.
