# A role that may only insert could hold a table for as long as it liked

**How it showed.** In an independent review of the fix for a role's holds, a role with `INSERT` made its transaction a draft, lost a run
and slept in the next. No other writer passed. In PostgreSQL such a role can keep nobody out of a table.

**Cause.** Any grant to write counted as a right to hold, so the hold was not overseen. Its `COPY` into an idle table held that throughout, too.

**Fix.** A role's `Title` to a table is lent, an inserter's, or full. An inserter's hold is overseen like a lent one, with a limit of 30 s,
and its role rests afterwards if the hold lasted over 2 s while somebody waited. Its `COPY` makes a patch, and holds the table only for its last moment.
The 2 s of a lent hold were rejected: an honest summary of busy tables runs again under its hold, and any reader would have ended it.

**Tests.** `large_work::holds::a_role_that_may_only_insert_cannot_sleep_on_a_table`, and `a_role_that_may_only_insert_uploads_...`, which was not run without the fix.

**Cost.** Such a role's run of over 30 s under a hold is ended with 57P01 if anybody waits.

**Left.** It can still keep writers out for 30 s at a time, and a fifth of the time on each instance: `known_issue_a_role_that_may_only_insert_can_sleep_on_a_table`.
