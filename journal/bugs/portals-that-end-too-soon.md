# Portals ended too soon

**Found by** independent tests of sessions. Each test was seen to fail.

| how it showed | cause | fix | test |
|---|---|---|---|
| A `Close` after an error took effect. | Names are resolved before any step runs, and that was not taken back. | It is, like a savepoint's changes. | `portals::what_is_skipped_after_an_error_leaves_a_portal_where_it_was` |
| After a write's timeout and `ROLLBACK TO`, an older cursor got 55000. | It is read ahead within that write, and cannot go on from an interruption. | It begins again, and passes over the rows that it has given. | `cursors::a_write_that_is_cancelled_leaves_an_older_cursor_where_it_was` |

**Cost.** Such a cursor reads those rows twice.
