# A `setval` that had been answered was lost, and a reserved block was another's

**How it showed.** By reading. PostgreSQL does neither.

1. In large work or after a change of schema, a `setval` vanished if its transaction timed out, got 40001 or lost its client.
2. `nextval` and then `setval` of that plus 499, under a row's lock, reserved values that another instance had given.

**Cause.** Only a commit or a confirmed rollback stored a pending `setval` (1). Only a table's lock or an advisory one marked a skip as a block (2).

**Fix.** The places that answers have shown are stored when the transaction is lost (`execute::promise`). Its locks may be gone by then, so
the sequence moves only onwards, and every stock ends. Any skip ahead from a transaction's own `nextval` is now a block.

**Left open then,** and mended since ([the first](a-setval-was-private.md), [the second](a-block-in-two-transactions.md)). Others see a pending `setval` only when its transaction ends, and it dies with its instance, as it may in a crash of PostgreSQL.
Carrying it out at once runs the large work again for each call, hundreds of times in a restore of data. And two transactions with no lock do not show
that their `nextval` and `setval` belong together; taking every such skip for a block would refuse the plain `setval` of a session that has ever drawn.

**Tests.** `a_setval_that_was_answered_outlives_its_transaction` and `a_block_that_an_open_transaction_reserves_under_a_row_is_nobody_elses`, both seen to fail.

**Cost.** The error of such a transaction waits for one more commit, 2 s at most. A skip ahead gets 40001 if others have drawn since its `nextval`.
