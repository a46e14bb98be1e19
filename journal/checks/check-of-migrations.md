# Random migrations against PostgreSQL 15

15 minutes from seed 7400000: 7,699 migrations committed, beside 26,116 statements of another client. `conclave check` passed. 20 seeds differed:

| seeds | why |
|---|---|
| 11 | PostgreSQL's own errors: 42804 from a trigger's old plan, and one XX000 |
| 7 | The migration only read, or the statement was rolled back or changed nothing. The check repeats it after the other client, where it answers otherwise |
| 1 | A new table was filled from a snapshot, before a writer who committed first. docs/sql.md lists that, and PostgreSQL does it too |
| 1 | A unique key was dropped that PostgreSQL keeps for a foreign key. That was [a bug](../bugs/foreign-key-outlives-its-unique-key.md) |

**Replayed.** All 20 were run again, with a trigger whose plan cannot go stale, and with PostgreSQL trying the migration at every place among the
other client's statements. 19 then agreed in every answer and row, eight of them at an earlier place. The last is that bug.

**Sequences through restores.** Six backups and six dumps were taken while four clients drew from four sequences (serial, identity with `CACHE`, descending,
reserved in blocks), in small transactions and in loads. After each restore, of the dumps also into PostgreSQL, every instance drew only values beyond all rows.

**Faults.** `migrations::no_row_is_lost_when_a_migration_of_runs_is_struck` passed 300 more seeds. With real processes, 130 migrations of a table of 60,000 to
170,000 rows ran beside a writer while an instance was killed or paused, 87 of them midway. No row was lost or wrong.

**Grants** across renames, rewrites and drops agree with PostgreSQL's: `written::grants`.
