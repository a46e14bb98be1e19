# Indexes that PostgreSQL refuses, and two wrong codes

**Found by** an independent test of a user's week.

**How it showed.** An index on `to_char(at, 'YYYYMM')` or a generated `day::text` was accepted, so PostgreSQL could not load the dump. `GRANT` on a built-in function said that it does not exist. `RENAME VALUE` beside a check on the label's text got 23514.

**Cause.** Immutable meant that the result does not depend on the session here, where there is one style of dates and one locale. PostgreSQL has more.

**Fix.** The binder notes what PostgreSQL takes for stable. A new index or generated column with it gets 42P17, and `finalize` names an old one, since its dump would no longer load. The other two get 0A000.

**Test.** compatibility `immutability`, which takes the functions from PostgreSQL's catalog and tries every pair of types; `later_migrations`.

**Cost.** Such indexes and columns must be replaced before an upgrade is finalized.
