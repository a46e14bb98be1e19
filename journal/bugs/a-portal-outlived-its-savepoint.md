# A portal outlived the savepoint that it was bound after

**Found by** an independent test of the protocol.

**How it showed.** After `ROLLBACK TO`, such a portal still made its change, or got 55000 if it had been run. PostgreSQL gives 34000, and lets its name be bound again.

**Cause.** Only running a portal dated it, and the names knew nothing of savepoints.

**Fix.** `Names` follows the savepoints, and takes that back for steps that an error has skipped. So a skipped `COMMIT` no longer ends older portals either. It costs one more copy of each savepoint's name.

**Test.** `portals::a_portal_that_was_bound_after_a_savepoint_goes_with_that`, seen to fail.
