# A request that locked many tables one by one got 40001

**How it showed.** A loop that locks 1,100 tables, with nobody else connected.

**Cause.** Each new hold ends the run, and those runs counted as lost, against limits of 256 and 1,024. Each run also committed a note for every table that it had locked so far.

**Fix.** A run that held more tables than any before it is progress, and counts against neither limit. A hold is noted once.

**Test.** `a_request_locks_over_a_thousand_tables_one_by_one`, which was an expected failure.

**Cost.** None. The time still grows with the square of the tables, so one `LOCK` of all is better.
