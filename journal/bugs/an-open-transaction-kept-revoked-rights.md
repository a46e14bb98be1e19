# An open transaction kept revoked rights

**Found by** an independent test of the clients. After `NOSUPERUSER`, `DROP ROLE` or `REVOKE EXECUTE`, it still ended the administrator's session, or called the function.

**Cause.** Off a snapshot only a conflict told of a revocation, and a statement that reads no row meets none. On one, signals and `pg_stat_activity` asked only the snapshot who is a superuser.

**Fix.** Each later statement of a role reads the schema's version, and if that is new goes by both catalogs. `Executor::rights` is a superuser's only if both say so.

**Cost.** One look-up in a cached page for each such statement. Whole transactions pay nothing.

**Test.** `rights::a_revocation_reaches_statements_that_read_no_row`.
