# Rows whose fields had different types were unequal

**Found by** varying a statement of PostgreSQL's regression SQL that only we accepted.

**How it showed.** `t = ROW(1, '2020-01-01')` was false for the row with that date, and so was a row with the integer 2 beside one with the numeric 2. `IN`, `ANY`, `EXCEPT`, `DISTINCT` and `GROUP BY`
of whole rows went by that. PostgreSQL gives 42804. `ctid IN ('(0,1)')` and `ctid = ANY (…)` likewise found no row, although `=` was refused. A row of a declared type beside one of none got 42725.

**Cause.** All rows without a declared type have one type, so the binder saw nothing wrong, and values of different kinds are ordered by their kind.

**Fix.** The binder follows the types of a row's fields through subqueries, arrays and aggregates (`bind/comparison.rs`). Every comparison asks there, and gets 0A000 if they are of different kinds.
Integers of any width are one kind, and so are texts. Rows that are written out on both sides are compared field by field, now also by `IS DISTINCT FROM`, except in a check or an index.

**The second fix.** The first let pass whatever it did not know: rows within rows, a routine's `record`, and rows or a `ctid` that had gone through `WITH`, an order or a group. Aggregates, windows, recursion and
searches of arrays did not ask at all. Shapes are now nested and noted for every slot, and a row of unknown fields is refused. So results of a routine that returns just `record` cannot be ordered, grouped or searched.
An independent test of that fix found needless refusals: a null that was cast to a row, or that a recursion began with, counted as unknown, as did a field of a routine's record. Nulls now fit any row,
and a plain comparison checks unknown rows as it runs.

**Not seen.** A `ctid` in a routine's variable or result is any text, until it is compared with a table's. Checks that are stored already are not refused, since they could then not be loaded. `conclave check` names those of tables.

**Cost.** A comparison that PostgreSQL decides by an earlier field is refused too.

**Test.** `written::compared_rows`.
