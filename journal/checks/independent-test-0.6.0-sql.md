# An independent test of SQL for 0.6.0

Real processes, beside PostgreSQL 15, with 0.5.0 as the control. The machine was saturated, so no time here means much.
What concerns settings, extensions and columns' tables ran on a debug build, and the rest on a release build.

| tried | result |
|---|---|
| About 500 written texts: routines' results, arrays of domains, stored texts, `xid8`, far dates, retyped rows, extensions, grants and settings | No wrong value, but for errors that a handler could catch. [Six kinds of valid program were rejected](../bugs/stricter-results-rejected-valid-routines.md). |
| About 50 statements on definitions and `xid8` columns of 0.5.0: before a roll, in a mixed cluster and after finalizing | The same values. Replacing a routine or a view by its old text with `xid8`, and a foreign key from `xid8` to an old column, fail; the changelog now says what to write. |
| A hot row through a hub of either release, by simple and extended queries | Each count was answered once. Columns name their table as the changelog says. |
| 288 transactions that use an object which was created after they began | Before the first query, all found it. What differs after it is now in the manual. |
| 2,400 updates under `log_statement` through two instances; 17 ways for a role to turn that off; four spellings of a password | Each update was logged once. No way worked, and no password showed. |
| About 25 statements' result columns; dumps with both extensions into PostgreSQL, into Conclave and with `--clean` | As in PostgreSQL; all loaded. |
| 600 administrators' queries of sessions and locks at once, also beside a paused and a killed instance | All were right, in 110 MiB. |
| The retries, on both releases: 300 disturbed sessions, 250 interleavings, a minute of migrations, random queries and changes, replays with and without kills, large work under faults, and 51 cases from applications | The same verdicts, and the same output for the applications. The first run of the sessions on this release was cut off at 200 s; a second, with the same seeds, ended in 132 s. |
| PostgreSQL's `join.sql` | No other rows; three errors have another code. Three statements exceed 20 s. They compare every pair of rows, by the same plan as in 0.5.0, and are a known issue now. |

**Left as it is.**

- 0.5.0's manual promised that `RETURN QUERY` converts without loss, as from `varchar` to `text`. Such a routine now fails when it runs, and nothing names it beforehand.
- `DEFAULT txid_current()::text::xid8`, `x / nullif(a_real, 0)` in a generated column, and `RETURN f()` of a `record` are refused, although 0.5.0 gave PostgreSQL's answers. The manual lists them.
- In stored text an `xid8` is a `bigint` for `pg_typeof` and for the choice among overloads, and one above 2^63 gets 22003.
- PostgreSQL does not load the dump of an `xid8` column of 0.5.0 with the default `pg_current_xact_id()`, as before. The manual now has the remedy.
