# Small faults of cursors, locks and sequences

**Found by** an independent test of clients. All take plain use.

| how it showed | cause | fix | test |
|---|---|---|---|
| A large `FETCH` sent rows of a later commit before its 40001. | Its rows were compared with the opening's only at its end. | They are compared before each part leaves, at the cost of one comparison for each part. | `no_row_of_a_later_commit_leaves_before_its_fetch_fails` |
| A rolled-back widening left `last_value` beyond `MAXVALUE`, so a dump could not be restored. | The counter is shared, and its draws are never undone. | A look shows no place beyond the limits. Drawing privately was rejected, since `ROLLBACK TO` would give values again. | `a_widening_that_is_rolled_back_leaves_a_place_that_can_be_restored` |
| In `READ COMMITTED`, a cursor over a stable set-returning function, or with `current_setting`, got 40001. | It was given no snapshot of its own. | The first may be read ahead and left behind, like a stable call in an expression. The second is left behind if its transaction cannot write. | `in_read_committed_no_commit_fails_a_reports_cursor_over_a_stable_function` |
| A `LOCK` outlived the block that an exception had undone. | It was known only by the number of the client's statement. | A savepoint counts the tables locked before it, and each `LOCK` has a number within its statement. | `a_lock_ends_with_the_block_that_an_exception_undoes` |
| Behind PgBouncer a payment committed, and its client got 08P01. | That is the pooler's code for a lost server. | The manual says that every code of class 08 leaves the outcome unknown. | |

## Still open

Each has its `known_issue_` test. No fix was tried.

- `NOTIFY`, or a `LOCK` that keeps writers out, fails a `REPEATABLE READ` transaction whose rows have changed. Both count as writes, and a writer cannot go back to its anchor.
- Such a `LOCK` is refused in `READ ONLY`, now with 0A000. It needs a bulk transaction.
- A cursor that reads a setting can fail a `READ COMMITTED` transaction that may write. It cannot be read ahead before a write.

Two of the fixes above were [undone in part](what-a-test-of-the-lock-fixes-found.md).
