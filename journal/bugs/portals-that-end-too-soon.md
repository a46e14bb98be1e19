# Portals ended too soon

**Found by** independent tests of sessions. Each test was seen to fail.

| how it showed | cause | fix | test |
|---|---|---|---|
| A `Close` after an error took effect. | Names are resolved before any step runs, and that was not taken back. | It is, like a savepoint's changes. An independent test found that this first missed one after a skipped `RELEASE`. | `portals::what_is_skipped_after_an_error_leaves_a_portal_where_it_was` |
| After a write's timeout and `ROLLBACK TO`, an older cursor got 55000. | It is read ahead within that write, and cannot go on from an interruption. | None: see below. | `cursors::known_issue_a_write_that_is_cancelled_leaves_an_older_cursor_where_it_was` |
| In `READ COMMITTED` it got 55000 after a write that had met a conflict. | Only that write ran again, and the cursor stayed failed. | Earlier reads are validated before any cursor is touched. If one is spoilt all the same, the whole transaction runs again. | `cursors::a_cursor_of_read_committed_outlasts_the_conflict_of_a_write_that_reads_it_ahead` |

**Failed attempt.** The interrupted cursor began again, and passed over as many rows as it had given. That passed its test. But an independent test changed `TimeZone` meanwhile,
so that other rows fitted its condition, and some were repeated or skipped in silence. It was undone before the release, and the refusal is a known issue.
