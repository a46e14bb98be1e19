# Small faults of migrations

**How they showed.** An independent review found changes of schema after which a rule was no longer kept as it was written.

| fault | fix |
|---|---|
| a unique index on `at::date` became one by UTC's days | a change of type checks again that indexes are immutable |
| `DROP TABLE` skipped pending triggers, and a change of type a pending key | 55006 |
| a dropped column's enum hid a new one | live columns' types come first |
| `CAST('s' AS regclass)` was resolved by the writer's path, and followed no rename | it is stored with its schema, and followed |
| a time in a `WHEN` was read in the writer's zone | it is fixed when the trigger is made |
| `MAXVALUE` below a sequence's place was accepted | 22023 |
| a prepared statement got 0A000 for good once a column was widened | it keeps the types that its client was told |

**Cause.** Mostly that definitions are kept as text, and that a change did not ask again what making the object had asked.

**Still open.** `PREPARE p (an_enum)` is refused, now with 0A000. A cast in the statement does the same.

**Tests.** `cases/migrations.sql` and `cases/meanings.sql`, against PostgreSQL.

**Cost.** None.
