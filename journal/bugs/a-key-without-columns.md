# A lowered look-up by an index on expressions found nothing

With `CREATE UNIQUE INDEX ON member (lower(email))`, a lowered `SELECT`, `UPDATE` or `DELETE` with `WHERE lower(email) = 'ab'` found no row, and gave no error. No release had it.

Lowering and the planner's use of such indexes were written side by side, and each was right alone. A look-up put its values into the row's columns, and made its key of `Table::columns_of`.
An index on expressions has no columns, so a `zip` dropped all values and the key was empty. The drawn comparison had no such index.

A look-up now has a register for each value of the access, and makes its key of those, as the plain way does. Lowering asserts that the key is whole.

Tests: `cases/lowering.sql`, in which seven statements failed before; and `simulation/lowering.rs`, which now draws every kind of access.
