# The first long query of a reloaded table got 40001

**How it showed.** After TRUNCATE or a rewrite, another instance's first long query of the table spun for 8.5 s and
failed, on an idle cluster.

**Cause.** Its snapshot covered the trees of a plan from the old catalog. Whoever meets a tree that is not covered
widens the demand, but a worker widened only its own.

**Fix.** A transaction and its forks share one `Shortfall`, which the next snapshot heeds.

**Test.** In `crates/sql/tests/simulation/large_work`: `the_first_report_after_a_reload_finds_the_new_trees`.

**Cost.** None.
