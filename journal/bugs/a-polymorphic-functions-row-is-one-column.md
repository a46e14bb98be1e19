# A polymorphic function's whole row is one column in `FROM`

**Found by** an independent test of the fixes for domains.

**How it showed.** `SELECT s.* FROM u, same(u) s` gives one column with a row in it. PostgreSQL gives the columns of `u`.

**Cause,** by reading. A whole row goes to a polymorphic function as a `record`, whose fields `FROM` does not know.

**Open.** No fix was attempted.

**Test.** `known_issue_a_polymorphic_functions_whole_row_has_its_columns_in_from`.
