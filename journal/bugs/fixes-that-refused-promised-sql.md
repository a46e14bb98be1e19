# Fixes that refused, or ran without end on, SQL that had worked

**How they showed.** An independent review sent hand-written cases to PostgreSQL, to the mended system and to the one before it.

- A recursive `WITH` query that was kept was run to its end unless its own statement had a `LIMIT`. One that only its readers stop
  (`EXISTS`, a limit in a subquery) ran out of memory. Any recursion, and any entry under a limit, is now kept only as far as it is read.
- Every call of a `SECURITY DEFINER` routine was refused if its owner had a schema of its name, as the default path has `$user`.
  It now stands for the owner there, and for the caller in a routine that only has a path of its own. Such a call is not forwarded.
- A routine with `SET search_path` that set another path went on reading the first one's tables. This was there before the fixes.
  A running routine is now compiled again by the transaction's path, whatever it began with.
- A volatile cursor was refused after any change of schema, even a `setval` or a temporary table. It now is only if one of its tables has
  changed, or if it calls a stable routine, whose new plan might read a later index as of the cursor's start.
- A view, a default or a trigger's condition could not call a function whose name has forms in several schemas, or has one form that a built-in hides.
  The text is now bound to see which is meant, and bound again to prove that the stored text means the same.

**Test.** `written::late_lookups`, against PostgreSQL. Cases of each kind failed before these changes.

**Cost.** Workers do not share the reading of a kept `WITH` query that is recursive or under a limit. A routine whose `$user` is not its caller's
is compiled at each call.

**Open.** See the two `known_issue_` tests of views and cursors in `simulation/spools.rs`.
