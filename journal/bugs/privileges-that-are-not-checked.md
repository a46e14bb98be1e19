# Ten ways past the grants

**How it showed.** An independent review ran ten statements that PostgreSQL refuses with 42501. Worst, `OWNER TO` left a `SECURITY
DEFINER` routine or a view running as the administrator.

**Cause.** No owner was stored. Stored text needed no privilege at all, not even `EXECUTE`. What is named only at run time skipped
its schema's `USAGE`. Rights were fixed at the start of a statement, and on a snapshot at the start of the transaction.

**Fix.** Views and routines remember their owner, run with its rights, and show it in the catalog, so a dump keeps it. Refusing
`OWNER TO` was rejected, since a restore goes on after an error. `EXECUTE` is checked in views and defaults; `USAGE` for
`TRUNCATE`, `LOCK` and the sequence functions; `UPDATE` for `RESTART IDENTITY`; `SELECT` for a conflict target. Rights are looked
up at each use, so `SET ROLE` applies at once; it is refused in a `SECURITY DEFINER` routine. On a snapshot a role's statements
are checked against the newest catalog too.

**Test.** Four in `rights`, from `a_routine_or_a_view_has_the_rights_of_its_owner` to `a_revocation_reaches_an_open_report`.

**Cost.** The catalog's format is 7; older ones are still read, and have no owners, so repeat any `OWNER TO`. A role's later
statements on a snapshot each read the schema version, which takes a round trip to the vote disks.

**Found later,** by an independent review. `ALTER VIEW ... OWNER TO` a misspelt name left a view with the administrator's rights; it is now 42704,
so a dump with unknown owners of views needs `--no-owner`. And a `REVOKE` from a view's owner did not reach an open report; now it does (`Uses::lent`).
The tests are `a_routine_or_a_view_has_the_rights_of_its_owner` and `a_revocation_from_the_owner_of_a_view_reaches_an_open_report`.
