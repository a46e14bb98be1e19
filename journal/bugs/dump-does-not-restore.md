# A dump could not be restored

**How it showed.** `pg_dump` put a view that groups by a primary key before that key, and a domain or a function before what its
default needs. A view with two unnamed columns and a star that had grown was written with an ambiguous name.

**Cause.** `pg_depend` lacked those edges.

**Fix.** It lists all that any stored text names, from the same list that drops and renames use. A view that relies on a primary
key has a rule in `pg_rewrite` which depends on the key, and so `pg_dump` makes it in two steps, as it does for PostgreSQL.
A star no longer grows.

**Test.** `clients::a_dump_has_each_object_after_what_it_needs`.

**Cost.** Reading `pg_depend` binds each view.
