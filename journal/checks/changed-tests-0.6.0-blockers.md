# Tests that changed when refusals were lifted

Each line that demanded 0A000 now demands PostgreSQL's own answer. The files are in `crates/conclave/tests/compatibility/cases`.

| test | before | now |
|---|---|---|
| `results.sql`: a literal and a `ROW` of the wrong type in `RETURN QUERY` | 0A000 | 42804, as in PostgreSQL |
| `syntax.sql`: `SIMILAR TO`, `B'01'` | 0A000 | compared |
| `refusals.sql`: `inet(text)` | 0A000 | compared |
| `visibility.sql`: `xmax = 0` | 0A000 | compared |
| `no_built_in_function_is_added_without_its_level` | 403, 101 and 26 functions | more, each with its level |

`serial/workload.sql` has a table with `NULLS NOT DISTINCT` besides.

## Four suspicions of wrong answers

| suspicion | beside PostgreSQL |
|---|---|
| An `xid8` in a stored text picks a function's form for `bigint`. | So it did in a view, and `pg_typeof` said `bigint`. A new such text gets 0A000 (`transaction_ids.sql`). |
| A handler for 42P01 goes on with an older catalog. | So it did. The handler, and a null from `to_regclass`, now make the statement look again (`session/tests/simulation/later_requests.rs`). |
| `RETURN QUERY` refuses conversions that PostgreSQL accepts. | No: about 80 cases agree, but for three types and functions that we lack. |
| Two cases give 0A000 for 42804. | So they did. See above. |
