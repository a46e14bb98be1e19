# Dropping the temporary objects of a session was all or nothing

**Found by** an independent test of the roles in 0.6.0.

**How it showed.** When a session with 14,000 temporary tables ended, all payments stopped for 3 s. With three functions of 9 MB, or a temporary enum inside a lasting type, the drop failed every second for ever. The rows stayed, and `DROP ROLE` failed.

**Cause.** The sweeper ran one `DROP SCHEMA … CASCADE`. Every instance read all its changes in one piece, and any failure undid all.

**Fix.** It drops at most 32 objects or 1 MiB in a transaction, the newest first, with 20 ms between. After a failure it tries each object alone, so what cannot go keeps nothing else. A lasting object may no longer have a temporary type. The schema's name is quoted.

**Test.** `guards::a_sessions_temporary_objects_go_in_small_steps`.

**Cost.** At most about 600 objects go in a second. Each step restarts the listings of the catalog: with 14,000 tables on a saturated machine, one of `pg_class` got 57P03 after 9 s. So the sweeper rests for a second after every 32 steps. That rest has not been measured. A column of a temporary type in a lasting table, which PostgreSQL allows, gets 0A000.
