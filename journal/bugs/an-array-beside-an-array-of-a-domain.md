# An array beside an array of a domain was neither rounded nor checked

**How it showed.** `CASE WHEN true THEN ARRAY[1.005] ELSE ARRAY[1::pos] END` gave 1.005 for PostgreSQL's 1.01. `CREATE TABLE AS` of an element of such an array made a column of the domain, and stored −1.234 in it against its check.

**Cause.** An array's type has no domain. The binder infers that of the elements from the array which decides the common type, and had converted no other array to it.
`CREATE TABLE AS` believed the inference, and inserted its values unchecked.

**Fix.** Such a pair gets 0A000 wherever types are unified, unless the other array is null or empty. So does a new value for such a column in a view's row type.
A stored view keeps its meaning, so `CREATE TABLE AS` now also checks every value for a column of a domain, whatever the binder believes. A null passes, as in PostgreSQL.

**Tests.** compatibility `domains_within`, which has the four comparisons back that 0.5.0 had dropped; upgrades `former_meanings`.
