# A domain was lost through records, subscripts and `lag`

**How it showed.** With an array of `numeric(6, 2)` values of a domain in a record, `r.a || '{1.005}'` kept 1.005, where PostgreSQL 15 gives 1.01.
So did `ARRAY[a[1]] || '{1.005}'`, the same with `unnest` or `lag`, and a field of a view's row. A value that the domain forbids passed too.

**Cause.** An array's type has no domain, and the binder followed that of the elements only through queries' slots and the functions that make arrays.

**Fix.** The binder notes where it has lost track of a domain, and refuses a string or another array beside such a value with 0A000. Rounding instead would need that note to be exact; a refusal only needs it to err on one side.

A trigger's condition is compiled as a routine, so the refusals of 0.6 reached conditions that 0.5.0 had stored. Those now keep their meaning, `upgrade finalize` names them, and a new one is refused when it is created.

**Tests.** compatibility `domains_within`; upgrades `former_meanings`.

`lag` of a plain column escaped the first mend: its null default had been given the base type before the slot was noted, so the two shared no domain. That slot now counts as hiding one.
