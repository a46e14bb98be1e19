# A statement that was answered committed other rows, or none

**Found by** an independent test of the path of a payment, and a review of the design. 0.5.0 has it too.

**How it showed.** A statement wrote a row from a rate, and was answered. Another client changed the rate. The commit then succeeded with the new rate, or without the row.

| way | cause |
|---|---|
| A `Flush` and a bare `Sync`, as in psycopg's pipeline mode | The replay was compared at the first new step, and there was none. |
| An error before the request's `COMMIT`, beside a savepoint | The request was expected to end, so its writes were not summed. Any other replay then got a needless 40001. |
| A `COPY` or a long result after the write, in one request | The same. |
| A row that is replaced twice, in another order. Also two settings, or an `INSERT` and a `TRUNCATE`. | The sum had no order. |
| With `defer_inserts`, an insert after an update that `ROLLBACK TO` had undone | A savepoint did not restore what was deferred. |

Reading found two more: a statement whose own rows or notices leave before its end, and a deferred update that a replay makes to another row, or not at all.

**Fix.** See [decision 1310](../decisions/1310-every-exit-checks-the-sum.md), which also has the cost.

**Tests** (session). `early_answers` tries every way to leave with every way to go on, at the origin and on a hub. In `answered_writes`: `so_does_the_order_of_whatever_can_undo_what_came_before` and
`only_the_values_of_deferred_rows_may_be_worked_out_again`. The clients of `compatibility/serial` now send such requests, and its judge checks that no answered row comes from a later transaction.
