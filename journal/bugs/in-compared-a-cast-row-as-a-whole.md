# `IN` compared a cast row as a whole

**Found by** an independent test of the feed and of SQL.

**How it showed.** `(a, b) NOT IN (ROW(1, 2)::pair)` was true for `(1, NULL)`. In PostgreSQL it is null, so the row is not given.

**Cause.** The parser took two rows apart only if neither was cast. That is PostgreSQL's rule for `=`. For `IN` it looks after the casts, unless several items and the sought row share a named type.

**Fix.** The binder follows that rule (`in_list`). Checks, indexes and generated columns keep their meaning, since rows rest on it, and so do new ones (`known_issue_a_formula_compares_cast_rows_by_their_fields`).

**Test.** The last group of `written::compared_rows`, which differed before.
