# A block that was reserved under a lock held another's values

**How it showed.** In the audit's trade `reservations`. A session with an advisory lock drew a number, and in its next transaction skipped 19 more by `setval`.
Another client, which took no lock, drew the next two just then. All three were answered. docs/sql.md promises the `setval` a 40001.

**Cause.** The `setval` did check that the sequence stood where the session had left it. But it counted as a reservation only in an open transaction, or after a draw
in the same one. Sent as a whole message, its commit checked only that nobody had drawn beyond the block.

**Fix.** A move that has been compared with what its client saw is always a reservation, so the commit checks the same again (`set_shared`).

**Test.** `shown_values::a_block_that_is_overtaken_while_its_second_transaction_runs_is_nobody_elses`, in which 2 was given twice before.

**Cost.** Such a `setval` gets 40001 in a slightly longer window.

## With two sequences

An independent review drew from a second sequence before the `setval`, which then skipped another client's value without an error. The session remembered only its very last draw under a lock.
It now remembers the last of each sequence. The test is `a_block_under_a_lock_is_nobody_elses_although_another_sequence_was_drawn_from_since`, which a later review saw fail without the fix.
A hub's reply has that list in place of the one value, within protocol 35.
