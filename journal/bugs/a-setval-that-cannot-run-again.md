# Others did not see the `setval` of a transaction that cannot run again

**How it showed.** After 32 MiB of statements, `SELECT setval('s', 2)` was answered, and another client then drew 6. If the instance died, the call was lost. After one onwards, rows still got values from the old stocks.

**Cause.** Stocks ended only with a change of schema, which such a transaction does not survive.

**Fix.** It writes the sequence's row, and asks every member to end its stock, before the answer leaves (`move_row`). A member that is silent is waited for until its eviction.
Onwards, the row comes first. Back, the stocks come first, and the row is written only if nobody has taken a range meanwhile. So whoever dies in between, no stock holds a value that the row will give again,
which is why an earlier look at this had rejected it. The commit [gives the sequence a new tree](a-value-from-before-a-reload.md).

**Rejected.** Refusing a `setval` back: a reload in one transaction ends with `setval('s', max(id))`, which goes back over the stock.

**Tests.** `a_setval_ends_all_stocks_although_its_transaction_cannot_run_again`, which replaces the expected failure, and the one after it.
`a_transaction_that_cannot_run_again_reserves_what_it_shows` expected two refusals that are no longer needed, and now checks those values instead.

**Cost.** One new question between members. Beside clients that keep drawing, a `setval` back gets 40001 after eight tries.

**Mended after a review.** Others saw `setval(…, n, false)` as the value before `n`, given, and for good if the instance died. The row now has a ninth byte if its value is yet to be given, which is part of the catalog's format 8.
Test: `others_see_at_once_that_such_a_value_is_yet_to_be_given`. The review also killed each instance in the middle of the call, and no stock outlived it.
