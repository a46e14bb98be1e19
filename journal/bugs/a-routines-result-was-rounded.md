# PL/pgSQL rounded the rows that it returned

**How it showed.** An independent review returned `1234567.89::numeric` by `RETURN QUERY` into a `real` column, and got 1.2345679e+06. PostgreSQL gives 42804.
The same went for a `bigint` into `double precision`, a plain `numeric` into a table's `numeric(6, 2)`, `RETURN QUERY EXECUTE`, and `RETURN` or `RETURN NEXT` of any row, also in a trigger.

**Cause.** The compiler converted every field, and refused only what `narrows` took for a loss. That took each implicit cast for lossless, knew no scales, and saw only rows that were spelt `ROW(…)`.

**Fix.** `narrows` is gone. A field must have the declared type, domain and modifier (`routine/result.rs`). A row whose fields are not known when the routine is compiled is refused with 0A000.
The manual had allowed lossless conversions, such as `integer` to `bigint`. They now get 42804 too, since a rule of our own is how the bug came about.

**Test.** compatibility `results_of_routines`.
