# An earlier statement ran in place of one that failed

**How it showed.** After an unnamed `Parse` had failed, a `Bind` and `Execute` ran the unnamed `INSERT` before it once more. PostgreSQL gives 26000.

**Cause.** A failed step was taken back whole, which brought the old statement back. Nor did a simple query end the unnamed statement.

**Fix.** It goes as soon as such a message is reached (`Names::drop_unnamed`).

**Test.** `protocol::the_unnamed_statement_is_not_run_in_place_of_one_that_failed`, whose messages differed before.

**Cost.** None.
