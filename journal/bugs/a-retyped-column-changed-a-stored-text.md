# A column's new type changed a view or a default that used the table's row type

**How it showed.** After `ALTER COLUMN x TYPE int`, a default `(ROW(7)::a).x / 2` stored 3 for 3.5. So did `(f()).x / 2` for a function that returns the table's rows, or a composite type.

**Cause.** A change of schema binds the texts that it concerns before and after, and compares what they use. That listed columns, but no fields of a row type. Nor were texts looked at that reach the type only through a routine.

**Fix.** A meaning also lists the fields that the text selects or converts to, and the change gets 0A000 if one has another type.
A text that merely hands a row on, as `WHEN (OLD IS DISTINCT FROM NEW)` does, holds nothing up, as in PostgreSQL.

**Test.** compatibility `retyped_rows`.
