# A transaction with one snapshot saw later commits, or missed earlier ones

**How it showed.** Independent tests of locks, of the storage engine and of clients found these ways, each without an error.

| way | cause | fix |
|---|---|---|
| A `READ ONLY` report counted none of the rows that were retired after it began. | It had lost its snapshot and got another. Only a named level set an anchor. | Every report has an anchor. |
| `SKIP LOCKED` left out rows that others had changed since. | Its reads were forgotten before they were compared. | They are compared first. |
| After `LOCK`, a table showed its latest rows. | A held table is read outside the transaction. | Not under an anchor. |
| So did a query before `ROLLBACK` in one message, and an error. | Only transactions that went on or committed were checked. | All new answers are. |
| A replay refilled a held cursor or a setting. | Its reads were exempt unless a portal was open. | Nor are they if anything else may keep them. |
| A report's snapshot was older than the `LOCK` that preceded its first query. | The snapshot is taken with the catalog, before the wait. | It runs again once it has the lock. |

**Tests** (session, `repeatable_read`). `a_report_that_loses_its_snapshot_is_not_given_another_in_silence`, `skip_locked_skips_no_row_of_the_snapshot_that_nobody_holds`, `no_lock_error_or_replay_shows_a_later_commit`
and `a_report_sees_what_the_holder_of_its_table_has_committed`.

**Cost.** The first five now give 40001. `SKIP LOCKED` at a named level asks the members for each leaf that it reads.
