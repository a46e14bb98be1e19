# Mistakes were accepted, and a join lost a change

These were [known to differ](../checks/attack-on-migrations.md#what-still-differs) from PostgreSQL. The first gave a wrong answer once its example was varied.

| how it showed | cause and fix |
|---|---|
| `UPDATE … FROM` left a row unchanged if a trigger called off the change for its first match, although it would have let the second through | A row counted as changed once it was found. Now only its change counts, so the next match gets its turn |
| `TRUNCATE`, `ALTER TABLE`, `CREATE INDEX` and `DROP TABLE` went ahead with checks of foreign keys pending | 55006. A deferred check remembers on which side of its key the change was, since only that table is barred |
| In PL/pgSQL a variable and a table of one name hid each other, and a variable was passed over in the key of `ON CONFLICT` | 42702 |
| A second `Execute` of a change answered `SELECT 0` | 55000, or the change's own tag with no rows if it has `RETURNING` |
| A cursor that had failed was gone | It keeps its name, and gives 55000 |
| `has_table_privilege` and its relatives said no to a misspelt privilege, and to an owner's `WITH GRANT OPTION` | 22023, and yes |
| `pg_has_role`, `has_database_privilege` and others answered although their second argument was null | Each function of the catalog now gives null for any null, but for the modifier of `format_type` |
| A function in SQL read a setting for all its rows at once, although its caller changed that between them | It pauses, as one that draws from a sequence does |

**Test.** `written::mistakes`, `written::owners`, `written::a_portal_that_has_ended_changes_nothing_more` and the last group of `written::sets_on_demand`. All differed before.

**Cost.** Routines and migrations with those mistakes now fail, as in PostgreSQL. A join into a table with a `BEFORE` trigger works each change out just before it is made, not all at first.
