# `\l+` failed with psql 15.20

**How it showed.** On a freshly installed Debian, `psql_describes_every_kind_of_object` failed with 0A000.

**Cause.** Since 15.20 psql asks `pg_has_role('pg_read_all_stats', 'USAGE')` before it shows a database's size, and the
function was missing.

**Fix.** `pg_has_role` takes a role's name or oid. Roles have no members here, so a role has only itself, and an administrator has all.

**Test.** That test, with psql 15.20; and `objects.sql` compares the function with PostgreSQL's, whichever psql is installed.

**Cost.** None.
