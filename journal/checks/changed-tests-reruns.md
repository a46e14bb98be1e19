# Tests that were changed with the fixes for second runs

An independent review found both to be as strict as before.

- `transactions::a_replay_draws_the_same_time_random_numbers_and_sequence_values` now inserts before it updates. The other client
  still forces a replay and still draws from the sequence, and the assertions are the same. The old order demanded the bug: a
  commit, with the older id, after a writer of the same row who had drawn a later one. `sequences::a_second_run_draws_after_the_rows_that_it_has_read`
  now runs that order, and demands 40001.
- `replays::setval_follows_the_rows_that_it_was_computed_from` demanded that a `setval` which had taken effect be applied again with
  another value. It keeps that expectation for a `setval` that is still pending. For the other it demands 40001, no row, and the
  sequence where the one call left it.

No test was removed, and no seed, limit or timing was changed. In `remote_sessions.rs` two items only became public.

## With the later fixes

An independent review compared these with their old forms.

| test | verdict |
|---|---|
| `values_that_a_pending_setval_skips_go_to_nobody_else` | Stricter: the other client draws beyond the block, and the reserver must commit. |
| `known_issue_a_transaction_that_is_lost_takes_its_pending_setval_with_it` | Its case is the first of nine in `shown_values::a_transaction_that_is_lost_keeps_the_values_that_it_drew_after_a_setval`, which compares whole values. |
| The three former known issues of `LOCK` in `waits.rs` | As strict or stricter. In the last, the locker has to commit or the row's holder would rightly wait for ever, and both must now succeed. |
