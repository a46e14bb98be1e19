# A function's whole row was one column in `FROM`

**Found by** an independent test of the fixes for domains.

**How it showed.** `SELECT * FROM unnest(ARRAY(SELECT u FROM u))`, or a polymorphic function there, gave one column with a row in it. PostgreSQL gives the columns of `u`.

**Cause.** A whole row is a `record` within a plan, and `FROM` took apart only rows of a named type.

**Fix.** It is given its table's type there.

**Not attempted.** Views keep the one column, since they have been stored with it (`known_issue_a_view_takes_apart_the_whole_rows_of_a_function`).

**Test.** The last group of `written::whole_rows`, which differed before.
