# Open: two small faults of the standby and of restores

**Who found them.** An independent test of the standby and of backups in 0.6.0. No fix has been tried yet.

- **`pg_xact_status` on a standby says "in progress" for ever** of a transaction that was rolled back. A rollback leaves its row open, and only a question on the primary settles that.
  The test is `outcomes::known_issue_a_standby_learns_of_a_rollback_that_nobody_has_asked_about`.
- **An interrupted plain `restore` begins anew** if the archive has grown meanwhile, since the name of its route has the last volume.
