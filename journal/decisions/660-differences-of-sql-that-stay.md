# Differences of SQL that stay

**Problem.** Of PostgreSQL's regression SQL, 249 statements got another answer and 112 were wrongly accepted. Three readings had found no wrong value among them, but had judged each statement as it stood.
This time each kind was varied until it gave a wrong value or clearly could not. That found [unequal rows](../bugs/rows-of-different-types-were-unequal.md) and [smaller faults](../bugs/a-handler-caught-what-we-lack.md).
The wrong guess had been that a refusal with another code is harmless: a handler catches it.

[A later reading](710-the-regression-sql-by-kind.md) mended several of these.

Refusing all that is left was not chosen. Drivers and migrations ask for most of it, and programs that run today would stop with nothing gained.

| kind | why it stays |
|---|---|
| Ties in an order or a window; which of two rows is changed first, and so whether `SET id = id + 1` meets a key | PostgreSQL promises no order. |
| Gaps in a sequence; calls of a volatile function for rows that never come, as at the end of a set | It promises neither. Each row has its own call (`each_row_beside_a_set_has_a_volatile_call_of_its_own`). |
| An error in a part that no row needs, such as `1/0` in a branch | It does not define which parts are evaluated. |
| When a prepared statement reads a literal time | It has both answers, as an automatic `ANALYZE` has it (`a_literal_time_has_a_value_that_it_may_have_in_postgresql`). |
| The spelling of a view or an index; the text and order of `ctid`; `enumsortorder`, `log_cnt`, `relfilenode`, statistics, `EXPLAIN`, built-in objects in the catalog | It promises none of their values, and changes them itself. |
| `is_updatable` of a view, `relpersistence`, `transaction_isolation`, rights on the catalog | They say truly what Conclave does, and that is a refusal or a stronger promise. |
| Accepted: `VACUUM`, `CONCURRENTLY`, `FREEZE` or a new label within a transaction; options that we drop; a column `xmin`; `COPY` out of a view; a published table without a key; `to_json` of a literal; a cast that needs no work in a key of a group; a lossless conversion by `RETURN` | Each has one possible meaning, and gets that. What PostgreSQL rejects for its own storage's sake it does not promise to go on rejecting. |
| A type or a `regclass` in a schema without `USAGE` can be named with that schema; a refusal by another code, as for a date beyond the range of timestamps or a role that changes the schema | PostgreSQL does not promise to hide names. The others are clear errors. |
| Another code where both fail | No row is stored or shown by either. `known_issue_some_mistakes_get_another_error_than_in_postgresql` |
| A whole row is described as `record`, a text of `information_schema` as `text`, and `xid8` as `bigint` | **PostgreSQL does promise these.** The values are the same. Views that are stored, and programs that follow our manual, rest on our types. `known_issue_some_results_are_described_by_other_types` |

**The locale.** Conclave answers as PostgreSQL does in C.UTF-8, and its catalog and settings say so. `CREATE DATABASE`, `CREATE COLLATION` and any other `COLLATE` get 0A000. A plain dump names no locale,
so PostgreSQL too takes one from another locale in silence. Refusing every order of text until a locale is declared would stop all programs that run today. So the manual's first step now asks the old database, and fails;
its earlier advice, `SHOW lc_collate`, missed a locale of ICU (`a_database_of_another_locale_is_not_moved_unnoticed`).

**A function from an old backup** still gets 42725 where [either meaning may have made keys](610-the-vintage-of-a-routine.md). Backups of 0.3.0 and 0.4 have one format, and the call meant different functions in them, so any guess would be wrong in silence for one.

**Refusals.** `FOREACH` over rows without a named type and `NOTIFY` in a read-only transaction were never promised. A change in `WITH` whose order could be told is promised only within the limits of a transaction.
