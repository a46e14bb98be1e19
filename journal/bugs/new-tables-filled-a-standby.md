# New tables filled a standby

**Found by** an independent test of the operator's tools.

**How it showed.** A nearly full standby began a commit of 2,500 tables, and could be neither read nor promoted.

**Cause.** The estimate of a batch's room left out the catalog's rows, and the page that each tree takes.

**Fix.** It counts both.

**Test.** `new_tables_that_do_not_fit_leave_a_standby_readable_and_fit_for_promotion`.

**Cost.** A nearly full standby stops a little sooner.
