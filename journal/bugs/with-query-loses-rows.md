# A WITH query was run anew at each mention

**How it showed.** An independent review moved batches with `WITH batch AS (… ORDER BY due LIMIT 1000), c AS (INSERT …) DELETE …`.
Five batches deleted 4,160 payments that were never copied. A `SKIP LOCKED` queue copied one job and deleted another,
a reconciliation by `FULL JOIN` left out rows, and a condition was pushed into a `WITH` query that calls a writing function.

**Cause.** The binder expanded an entry of `WITH` at each use and threw `MATERIALIZED` away. `FULL JOIN` read each side
twice, and a large `NOT IN` its subquery three times. Two runs differ in ties, in the rows found locked, and in side effects.

**Fix.** `Node::Spooled` reads the rows of one run, which are kept in an operator's memory and spill beyond it. An entry is
spooled if it is mentioned twice, says `MATERIALIZED`, locks or is volatile. A side of a `FULL JOIN` and the rows of a `NOT IN` are,
unless they only scan, join, filter and compute (`Node::is_repeatable`). A spool whose run could be noticed (volatile,
locking, correlated, or a recursion under a limit) is filled only as far as it is read, as in PostgreSQL. Any other is filled at
once and shared by the workers. One that reads an outer row is filled anew for each such row.
Volatile `WITH` queries that are read twice, and volatile sides of a `FULL JOIN`, were refused and now work.

**Tests.** `written::evaluated_once` against PostgreSQL, and `spools::` in the SQL simulation (ties under workers, spills, the job queue).

**Cost.** As in PostgreSQL, a condition no longer narrows a `WITH` query that is mentioned twice, unless it says
`NOT MATERIALIZED`. A spooled side of a `FULL JOIN` keeps all its columns. A query over a lazy spool has no workers of its own.
