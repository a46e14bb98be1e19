# A draft forgot what its workers read

**How it showed.** A large `INSERT INTO t SELECT .. FROM t` committed over a concurrent change to a row that it had
read. No serial order gave the result.

**Cause.** In the middle of the statement it asks whether its table is small, and is excused from noting those reads.
The excuse was kept in the footprint, which its workers share, so whatever they read meanwhile was not noted either.

**Fix.** An excuse belongs to one reader. A fork keeps the excuses that it was made with, and the footprint knows of
none.

**Test.** In `crates/sql/tests/simulation/large_work`: `a_draft_rests_on_all_that_its_workers_read`.

**Cost.** None.
