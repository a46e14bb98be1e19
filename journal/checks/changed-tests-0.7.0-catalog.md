# Changed tests of 0.7.0: the catalog and the planner

None has had a second reader yet.

| test | change | why |
|---|---|---|
| `catalog_at_hub`, all | The changing instance creates one table before the fault. | The fault strikes at the first change that is sent, which would now be the reservation of identifiers. The checks are the same. |
| `reruns::rival_bulk_transactions_do_not_use_up_the_identifiers` | It must reach a reservation, and no longer a bulk transaction that has lost its identifiers. | None can lose them any more. The bound on identifiers is the same. |
| `serial_columns`, the rival change of schema | It leaves a new sequence behind. | Creating and dropping one in a transaction no longer changes the catalog. |
| `serial_columns::a_small_migration_that_sleeps_gets_past_other_changes_of_schema` | It must reach a renewed premise, and no longer become a bulk transaction. | It no longer loses. |
| `known_issue_changes_of_different_objects_do_not_conflict` | Replaced by `catalog_races::temporary_tables_make_nobody_run_again`. | That has more sessions, a role, and all three endings. |
| `known_issue_duplicates_are_found_by_a_hash` | Replaced by `growth`. | It looked for a word in `EXPLAIN`; the new one counts the work. |
| `later_migrations.sql` | Renaming a label inside a stored composite value is compared with PostgreSQL, and no longer refused. | It works now. |
| `batches::batches_that_draw_outside_the_serial_queue_are_caught` | The planted bug may also show as 40001. | With the new schedule each seed that was looked at ends so, as a batch gives up after too many deadlocks. The same seeds pass without the bug. |

`the_runs_of_a_failed_backup_go_once_the_database_has_dropped_them` asked that no run be left. Its `CREATE TABLE` now takes a lock, which makes the lock masters' tree, and the test flushes every tree. It now asks for exactly the runs of a backup into an empty store, and that those be fewer than before.
