# Portals that end too soon (open)

**Found by** independent tests of sessions.

| how it shows | cause | test |
|---|---|---|
| A `Close` after an error takes effect. | Names are resolved before any step runs, and that is not taken back. No fix was tried. | `portals::known_issue_a_close_after_an_error_is_skipped` |
| After a write's timeout and `ROLLBACK TO`, an older cursor gets 55000. | It is read ahead within that write, and cannot go on from an interruption. It could begin again, and pass over the rows that it has given. | `cursors::known_issue_a_write_that_is_cancelled_leaves_an_older_cursor_where_it_was` |
