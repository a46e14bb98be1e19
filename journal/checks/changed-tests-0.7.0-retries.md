# Changed tests of 0.7.0: retries and waiters

| test | change | why |
|---|---|---|
| `a_row_lock_after_a_copy_asks_nothing_of_the_copys_reads`, once a known issue | The copy follows a sleep of 0.1 s. | In two of three seeds no entry came during the copy. It then had no lock, and its commit failed whether or not it locked a row. |
| `a_table_lock_goes_to_its_longest_waiter`, once a known issue | Replaced by two. One has both waiters end within 30 ms of the release. `retries_get_a_table_in_the_order_of_their_coming` has five jobs end in order. | Its two uploads did not need each other's lock. Woken together, either may end first. |
| `batches_that_draw_take_turns_without_deadlocks`, once a known issue | It counts deadlocks, of which it allows none, and entries into the queue, in place of the cause `yielded_locks`. | A batch that steps back to wait for its turn has that cause too. |
| `one_quiet_row_and_a_long_query_stop_no_payment`, once a known issue | It is the first case of `a_few_writes_and_a_long_query_stop_no_payment`. | That has ten more, and interactive payments. |
| `a_role_that_may_only_insert_cannot_sleep_on_a_table`, and the one that also reads it | The payment also counts the accounts. | The role's lock no longer stopped a payment to another row, so nobody waited, and the role was rightly left asleep. |
| `a_load_that_has_waited_for_the_commit_of_another_keeps_no_load_out` | Its planted bug `WaitingLoadsKeepOthersOut` is gone. The rest is unchanged. | The bug showed only if a load missed the free moment four times in a row. A waiter is now woken at the release, and 256 seeds did not show it. |
| `batches_that_draw_do_not_keep_deadlocking` | It must reach the probe of the new queue. | The old queue is gone. |
