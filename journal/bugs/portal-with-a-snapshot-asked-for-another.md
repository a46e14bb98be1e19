# A portal that had a snapshot asked for another

**Found by** an independent test of the fixes to the protocol, before any release.

**How it showed.** In `READ COMMITTED`, JDBC with a fetch size got 40001 once anybody had changed a row that it had fetched.

**Cause.** Each suspension had the transaction run again on a snapshot unless it was on one. In that level the portal now keeps its own, and the transaction leaves it.

**Fix.** Such a portal asks for none.

**Cost.** None.

**Tests.** `a_portal_of_read_committed_keeps_its_rows_beside_a_later_commit` (session).
