# The regression SQL, by kind

**Problem.** [Some differences had been left](660-differences-of-sql-that-stay.md) as harmless although PostgreSQL promises otherwise. All were read again, but for 49 texts of views, and the doubtful kinds were varied.
Two guesses had been wrong. A whole row that is "only described" as a `record` also [called other functions and passed for other tables' rows](../bugs/a-call-meant-another-overload.md).
A call that is "only made once less" beside a set also [gave other values](../bugs/a-routine-beside-a-set-ran-once-less.md) under `ORDER BY`.

| of 39,318 statements of 15.18 | before | after |
|---|---|---|
| another answer | 235 | 190 |
| accepted, though PostgreSQL rejects it | 80 | 67 |
| another error | 110 | 100 |
| refused with another code than 0A000 | 111 | 109 |

| what stays | why |
|---|---|
| Ties; the order in which rows change; gaps after a failed insert; `1/0` in a branch that is not taken | PostgreSQL promises none. Of the remaining answers from a user's table, these are all but those with the administrator's name or a `ctid`, or after a refused or accepted statement. |
| Texts of views and indexes, `ctid`, `EXPLAIN`, `enumsortorder`, `log_cnt`, rewrites, statistics, names of an index's columns | It promises none of these values. |
| `is_updatable`, `relpersistence`, `transaction_isolation`, rights on the catalog, built-in objects and settings, `pg_locks` of one's own query | They describe the system, and are true of Conclave. |
| Accepted: upkeep, `CONCURRENTLY`, `FREEZE` or a new label in a transaction; options, `UNLOGGED` and lists of columns that we drop; odd names of settings, and a column `xmin`; `COPY` out of a view or a generated column; a published table without a key; an index on a row; lossless conversions; lone surrogates that `->` hands on | Each does just what it says. Most are in our manual, so programs may rest on them. |
| `xid8`, a few types in `pg_catalog`, and rare columns that `SELECT *` of `information_schema` lacks | **PostgreSQL promises these.** The values are the same, but for undocumented spellings of an `xid8`, such as octal. Our manual gives it as a `bigint`, and drivers would begin to hand out texts, which programs compare otherwise in silence. Not attempted. |

**A literal time in a prepared statement** keeps its first value, and one in a function in SQL is read at each call. PostgreSQL gives either, as it last planned, and an automatic `ANALYZE` makes it plan again.
So two histories that look alike to the client have different answers (`a_literal_time_has_a_value_that_it_may_have_in_postgresql`). Following an explicit `ANALYZE` [was tried, and only moved the difference](../bugs/a-literal-time-moved-with-the-zone.md).

**Errors.** Four mistakes still get another error or none (`known_issue_some_mistakes_get_another_error_than_in_postgresql`): a refusal, a held cursor that keeps its rows, lost notices, and a
`SET CONSTRAINTS` that PostgreSQL forgets to undo. None was attempted. `FOREACH` over rows without a named type is a refusal that the manual lists.
