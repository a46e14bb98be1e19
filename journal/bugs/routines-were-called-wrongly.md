# Routines were called wrongly

Each was found by comparing written cases with PostgreSQL. `written::calls` has them, and its script differed before.

| how it showed | cause | fix |
|---|---|---|
| `$1` in an SQL routine was null, or another argument | outputs were numbered | only inputs are |
| `CASE WHEN due THEN pay(id) END` paid every row, and `ORDER BY … LIMIT 1` too | a function with several outputs was joined, like one that gives a set | it is part of its expression |
| `other.lower('A')` called the built-in function; `round(1, 2)` did not call the user's `round(float8, int)` | a user's function won only with exact types | a schema decides, or else the usual rules, also in stored texts |
| a later schema's function was called before an earlier one's variadic | no expansion was preferred to the path | the path comes first |
| an SQL procedure gave -1.2345 for a positive amount with two places | its outputs lacked their domains | they have them |
| a stable function saw what a volatile one had done for it | it had no point to read as of, unless its statement read a table | it takes one |
| a handler caught the failed conversion of its function's result | that was within the block | it comes after |
| `DROP FUNCTION f(numeric)` dropped `f(amount)`; `DROP FUNCTION f` one of two | domains and later schemas were ignored | `routines_meant` |
| `INSERT … SELECT currval(…)` stored the row's own id, not the one before; an `UPDATE` drew in another order | a query's values were mixed with the defaults, by column | they come first if a sequence could tell; assignments go by column |
| a function with several outputs gave `(,)` if it was strict or found no row | it gave a row all the same | it gives none, which is a null |
| `FOUND` after a failed `STRICT`; `SELECT f FROM f()` | | as in PostgreSQL |

**Cost.** Texts that were stored beside a user's overload of a built-in function must be made again; docs/operations.md says which.
