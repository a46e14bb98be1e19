# Small requests took gigabytes outside the budget

**How it showed.** An independent review had eight short requests of a role with no grants, each of which grew its instance by
over a gigabyte. Looking for relatives found as many again: plans kept by cursors, prepared statements or an open transaction;
caught errors; `SELECT INTO` padded variables; and arrays of zeros with 16,000 decimals.

**Cause.** Memory was counted after it had been taken, or by the length of the text: an array when it was complete, a plan without
the copies and constants that the binder makes, and only the first plan of each statement. Savepoints, deferred work, compiled
blocks and answers without rows were not counted at all.

**Fix.** Arrays and rows are measured as they are built. The binder counts every copy and constant (`Binder::count_parts`), and
leaves long padding to the evaluation. A large plan carries its own payment, whoever keeps it. A routine's plans have a common
bound, and a role pays for its block, its marks and its caught errors, its savepoints and its deferred work. `SET CONSTRAINTS`
keeps one mode for each constraint. Answers are passed on between steps. Two counters that an hour's loop could have overflowed,
which aborts, now wrap or fail. And a role may always hold 1 MiB of statements: a full budget used to refuse even a new `CALL`.

**Test.** `hostile::no_small_request_takes_much_memory`, `long_replies::answers_without_rows_leave_before_they_pile_up`, and the
test in `deferred.rs`.

**Cost.** Conditions of over 8,192 parts are not copied into the branches of a union. A message of `RAISE` has 16 MiB at most.
While one statement or block is being bound it may still take 256 MiB before its role is asked to pay.
