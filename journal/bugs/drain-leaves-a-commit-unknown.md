# A drain left a commit's outcome unknown

**How it showed.** A `COMMIT` that was sent late in the 10 s of grace waited for a row, got 08007, and committed.

**Cause.** After the grace, `Server::drain` gave commits 2 s, but a commit may wait 3 s for a row, and then as long as any request.

**Fix.** A drain waits up to 13 s, by when every commit has its answer.

**Test.** `drains::a_commit_that_waits_for_a_row_at_the_end_of_the_grace_is_answered`. At first it passed without the fix, since its commit waited at
the origin and was cancelled. It now makes the table hot first, and demands that the commit succeeds after more than 2.5 s.

**Cost.** A client that reads nothing holds a drain up for 13 s instead of 2.

Since journal 280 that commit is cancelled with 57P03 and has no effect. The test now shows that, and no longer needs the longer last call.
