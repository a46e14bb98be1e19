# Cursors gave rows that their transaction had changed

**How it showed.** A `FOR UPDATE` cursor gave rows that its own transaction had since updated or deleted, which PostgreSQL passes
over. A loop that settles a row and its twin would settle the twin again.

**Cause.** A cursor was read to its end before the next change, and nothing looked at its rows again.

**Fix.** A locking query in a cursor, in a portal with a limit on rows, or with a volatile routine, tests each row after its sort and
before its limit (`bind::locks`). Such a cursor is not read ahead. A lock now also reaches into views and subqueries in `FROM`.

**Relatives, also mended.**
- A function of one cursor could change the schema under another, whose stable function then saw later rows. The others are now
  drained first, and every cursor is compared with the catalog that it was opened in.
- That comparison now looks at the tables which stable routines use, so other changes of schema no longer end a cursor.
- A held cursor called its volatile functions for all rows at `DECLARE`. Now it does at each fetch, and for the rest at the commit.
- A drained cursor gave an old `currval` or setting, and its stable functions drew from sequences for rows that nobody fetched.
  Such cursors are no longer drained. One that computed in another time zone than it is now read in is refused.
- Whether a function can see its caller's changes was judged by the caller's path, though `$user` or a `SET` in it changes that.

**Test.** `written::cursors`, which differed in 11 lines before, and
`spools::a_portal_that_locks_passes_over_the_rows_that_its_transaction_has_changed`.

**Cost.** A locking portal with a limit on rows is planned anew each time, and its sort keeps all rows. A locking cursor is refused
(0A000) once its table has been altered or written anew.
