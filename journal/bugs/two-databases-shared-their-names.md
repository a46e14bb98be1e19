# The maintenance database shared locks and channels, and roles saw all objects

**Found by** a review of new SQL.

**How it showed.** A session of `postgres` heard the ledger's notifications, and competed for its advisory locks. `information_schema` listed objects that a role had no privilege on.

**Cause.** Neither name had the database in it, and the views had no conditions.

**Fix.** From level 5 on a zero byte marks that database's channels and keys. That is settled at the login, so that no session's locks change their names. The views ask for privileges as PostgreSQL's manual says.

**Cost.** Work of `postgres` is never forwarded. `pg_locks` still shows one database for all.

**Tests.** `the_maintenance_database_has_its_own_channels_and_advisory_locks`, `the_information_schema_shows_a_role_what_it_may_use` (compatibility).
