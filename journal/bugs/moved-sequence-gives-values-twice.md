# A sequence gave values twice while a transaction moved it

**How it showed.** An independent review of the fix for `setval` found five ways to one value twice, and one needless 40001.

1. After DDL, or in a slow transaction that arrives whole, `setval('s', nextval('s') + 99)` reserved values that others then
   drew, even under an advisory lock. The commit only checked that nobody had got past the block.
2. `ALTER SEQUENCE … RESTART WITH` a later value committed after others had passed it. PostgreSQL makes them wait.
3. A rollback dropped a pending `setval` once others had reached its first value, although it had drawn many more.
4. A transaction on a snapshot drew from the stock of before another's `setval`, and nothing validated it.
5. A statement that timed out within a savepoint took back its draws from the run's own sequences, and its advisory
   locks, although rows that showed them had left.
6. A `setval` that was carried out at once could not be repeated behind one that was pending: 40001 with no other client.

**Fix.** `guard_move` guards every move onwards, and the skipped values too if the run has seen the sequence (1, 2). A rollback
stores its place unless others are beyond it (3). A step that draws on a snapshot first reads the current catalog (4). A step
whose rows have left is not forgotten (5). After one pending `setval`, all are pending (6). At first the guard took a range that
the transaction's own draws had called for ahead of need for another's draw, so it now waits for those.

**Test.** `sql/tests/simulation/sequence_places.rs`; each was seen to fail.

**Cost.** A migration that skips ahead from `nextval` or `last_value` gets 40001 if others draw before it commits. A statement that
draws on a snapshot, before the transaction's first write, makes one more read.

A transaction that was lost still dropped its pending `setval`. That was [mended later](lost-setval-gives-values-twice.md).
