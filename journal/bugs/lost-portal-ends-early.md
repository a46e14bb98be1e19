# A lost portal ended early, and held cursors showed rows that were rolled back

**How it showed.** A client that fetched in pieces took 3 rows for all 10, after `ROLLBACK TO`, after `COMMIT; BEGIN`, or
after another portal had failed. A described portal changed its columns. A cursor `WITH HOLD` outlived the rollback of its
rows.

**Cause.** A portal that was missing was taken for one that had finished. Draining dropped all portals if one failed. Held
cursors were known only by name, and savepoints did not cover them.

**Fix.** A run remembers which portals have finished, and any other gives 34000. Names of portals end with their transaction.
An error that is met while a portal is drained waits in that portal. A description that has left fixes the columns. A held
cursor knows the statement that declared it, and the session keeps cursors as the last answers left them, not as a lost run
did.

**Test.** `sql/tests/simulation/sessions.rs`: `a_portal_that_is_lost_gives_an_error` and the two after it.

**Cost.** None.
