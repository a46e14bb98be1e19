# 960. A look-up in the catalog describes one object

**Problem.** Each query of a system table described every object, and then filtered. Migration tools ask about one table thousands of times, so their cost grew with the square of the schema.

| option | against it |
|---|---|
| Keep the rows of each system table, with hash indexes | A migration changes the schema between any two questions, and each change would cost the whole again. |
| Store the system tables as tables | A second copy of the catalog, which every change must keep true, and a new stored format. |
| **Find the objects by the key, and describe only those** | Each keyed column must say how its value leads to an object. |

**Decision.** The last. `plan/src/system/keys.rs` lists the keyed columns, and `plan/src/plan/system_key.rs` chooses one from `=`, `IN`, `LIKE` or a join.
A look-up may give too many rows, since the condition is still tested. It may never give too few: `compatibility/catalog.rs` compares each with a scan.

**Figures.** Milliseconds at the client, for one table of 16 columns. Each is the median of three runs' medians, old and new in turn, on a busy machine.

| question | old, 10 tables | old, 4,000 | new, 10 | new, 4,000 |
|---|---|---|---|---|
| `pg_attribute` by OID | 1.8 | 142 | 0.41 | 0.40 |
| the same, after a change of schema | 2.3 | 168 | 0.69 | 0.58 |
| six tables joined, by name, as JDBC asks for columns | 1.5 | 74 | 0.56 | 0.73 |
| `information_schema.columns` | 3.0 | 118 | 0.68 | 0.96 |
| a table's indexes | 5.9 | 1,650 | 0.47 | 0.53 |
