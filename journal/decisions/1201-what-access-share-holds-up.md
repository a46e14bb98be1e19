# 1201. What `ACCESS SHARE` holds up

**The problem.** The manual told a reader to take `LOCK … IN ACCESS SHARE MODE` to hold up a change of schema. That stopped `TRUNCATE` and `DROP`, but no `ALTER TABLE`.
Running the manual's examples showed it.

| option | verdict |
|---|---|
| `ALTER TABLE` waits for the mode itself | It would wait for `pg_dump`, with payments behind a change that holds its table. That breaks P62, and was [rejected before](../bugs/schema-change-passes-a-reader-that-has-drawn.md). |
| Exempt every `READ ONLY` transaction | One at `READ COMMITTED` sees the change at its next statement. One that has yet to query takes its snapshot after it. |
| **The `LOCK` also takes the lock on the definition, unless the transaction is `READ ONLY` and has its snapshot** | Chosen. That lock exists, `ALTER TABLE` waits for it, and `CREATE INDEX` does not, as in PostgreSQL. |

The definition is locked first, as `TRUNCATE` does. A transaction that has written the table skips it: `ALTER TABLE` waits for that one anyway, and it would queue behind the change that waits for it.

**Tried with the real `pg_dump`,** stopped in one table while another of 100 or 300,000 rows was altered. After an added, dropped or renamed column, or a renamed table, the dump was the same as one from before.
After a change of type or a new `serial` column it failed with 40001, like any snapshot under a bulk change. A wrong guess: the simulated test, with one row, had suggested that it outlives those too. That is now a known issue.
