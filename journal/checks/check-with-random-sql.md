# The randomized checks, for the last time

Each of the nine programs ran for 15 minutes against PostgreSQL 15, on fresh seeds, with nothing avoided and no error excused. They had real processes, a test build and a
load of about 100 on 32 cores. The first three ran on f736084a, and the others with the change of b5fdc89c. Those of large work had the thresholds divided by 64.
**None found a wrong answer, a wrong row or a crash.**

| check | first seed | it did | differences |
|---|---|---|---|
| changes of rows and schema | 316810097 | 38,000 statements, only 400 of them on tables of 2,500 rows. Four more minutes with thresholds divided by 256 added 5,500. | none |
| queries | 729235629 | 105,000 answers were compared. 8,350 more got 0A000, in a sample all for `FOR UPDATE` or a join that is not supported, and 578 met the limit of 256 relations. | none |
| sessions | 420650520 | 2,200 sessions | none |
| interleavings | 739065551 | 2,500 | none |
| large work: alone, racing, and under faults | 772678614 | six seeds, of which two had faults; 1,021 jobs committed | none |
| pairs | 255123046 | 694 | none |
| races | 511416772 | 1,234 large transactions | none |
| migrations | 628184391 | 3,919 committed | nine, and no defect |
| values | 36840037 | a million calls | no value differs |

**The nine migrations.** Six met PostgreSQL's own errors: 42804 from a trigger's old plan, or XX000 after a savepoint. Three wrote nothing, as they only read or were rolled back to a savepoint.
So they come before the other client, which is a serial order but not the one that is tried.

**Statements that only one side refuses** are not counted by these programs. Of the changes, 124 were such, and a part of them was replayed and read:

- 23505 on either side, when an `UPDATE` shifts keys onto each other. That rests on the order of the rows.
- We give 23503 where a trigger can call off a cascade, which in PostgreSQL leaves an orphan. PostgreSQL gives it for an old row that changes twice.
- 0A000 for generated columns of a domain, and for retyping what one uses. Once 55006, for renaming a column while checks were pending.
- We accepted changes of schema with checks pending, and a new type for a column that a trigger names. PostgreSQL has its 42804.

Of the values, 683 were refused here and 858 accepted only here. They are at the edges: overflows of intervals, times in the year 294276, bad paths into empty JSON,
odd names of zones, an `avg` whose squares overflow in PostgreSQL, a series whose next step would, `regclass('1')`, and `_pg_expandarray` without its schema.

An independent review ran 133,000 more calls, and 1,300 written ones at the limits of intervals, times, zones and JSON paths. All that were accepted only here were of the last four kinds, and none was wrapped:
the average and the series are the true ones, and a number that is too large for an identifier is refused. Six written ones differ from PostgreSQL's answer, which there is wrapped or rounded, as for `time + '2562047788 hours'`.
