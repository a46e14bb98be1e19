# Grouping sets merged two keys

**Found by** an independent test of plain SQL.

**How it showed.** `ROLLUP (currency::text, currency)` gave subtotals that passed for details. So did one column under two aliases.

**Cause.** Keys were matched by what they compute. PostgreSQL matches them by how they are written.

**Fix.** Equal keys that are written differently get 0A000, unless each set has both or neither. So does a column that only follows from a key, which got 42803.

**Test.** `written::applications`.

**Cost.** None.
