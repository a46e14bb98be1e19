# What release 0.4 added could hide a table, or reach an instance that lacked it

**Found by** reviews of the roll from 0.3.0.

- A user's table named `pg_publication_tables` or `pg_replication_slots` was written as before, but queries read the catalog's. Nobody has been able to give those names since, so the user's is the older, and now wins
  (`Catalog::system_relation`). No type or keyword was hidden: 0.3.0 refused the bare `pg_lsn`, `xid8`, and `cube` in `GROUP BY`. **Test:** `vintage::no_relation_is_added_that_would_hide_the_users`.
- Before `upgrade finalize`, a routine's body could have new SQL, and then got 0A000 on an old instance. Its words are now looked at, without comments and strings, and it gets 55000.
  A text for `EXECUTE` cannot be. **Test:** `levels::a_body_that_the_old_release_cannot_run_is_refused_before_the_upgrade_is_final`.

**Cost.** At level 3 a body with a variable named `ctid` is refused too.
