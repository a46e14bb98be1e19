# A routine that found no row failed a `NOT NULL` domain

**Found by** an independent test of the fixes for domains.

**How it showed.** `SELECT * INTO r`, `FOR` and `FETCH` gave 23502 when there was no row, if a column had such a domain.

**Cause.** No row is stored as a row of nulls, and each field was checked for its domain again.

**Fix.** A field of a record or a row takes a column of its own domain as it is. A scalar variable is still checked, as in PostgreSQL, and so is whatever goes into a table.

**Not attempted.** A row variable that is filled field by field, or from other types (`known_issue_a_row_variable_may_be_null_for_a_not_null_domain`).

**Test.** The last group of `written::domains_within`, which differed before.
