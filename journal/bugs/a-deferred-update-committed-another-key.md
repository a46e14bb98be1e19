# A deferred update committed another key, or another row

**Found by** an independent test of the work on replays, and the second case by reading. 0.6.0 has both.

**How it showed.** With `defer_updates`, `UPDATE t SET id = 10 + rate` was answered for key 11, and committed key 12. In a table without a primary key, an update that was answered for one row changed another.

**Cause.** A deferred change counted only with its old key. The new one was taken for a value, and a table without a key had nothing to count.

**The rule.** Only values are worked out again, and never which row it is, before or after.

**Fix.** A change of key counts with its whole row where all changes enter the sum, deferred or not. A table without a key counts by its hidden key, or by the whole row if the transaction may have made that key.
Members compare this from level 7 on. Before then it holds for a replay on the instance that gave the answer.

**Tests** (`answered_writes`). `a_deferred_change_keeps_its_row_and_its_key`, `a_deferred_update_of_a_row_without_a_key_is_worked_out_again`.

**Cost.** Such a transaction gets 40001 if another changes a row that it has given a new key. So it does for a row without a key, in a table that it has inserted into.
