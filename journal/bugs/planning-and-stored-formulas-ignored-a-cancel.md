# The planner and stored formulas ignored a cancel

**How it showed.** A query of 1 KiB, with 24 levels of `GROUP BY … ORDER BY` in alternating directions, was planned for 30 s whatever
its timeout, and each further level doubled that. It needs no grant. A join of 32 tables with 60,000 conditions took over 6 s.
One value of a generated column or of an index's expression could take minutes.

**Cause.** The planner burnt no fuel, and those formulas were evaluated outside any watch.

**Fix.** The planner burns fuel and gives up when it is stopped, by rules and by cost. A role's planning thereby has the bound of any one
expression. Generated columns and index entries are computed under `Interrupts::run`, in bulk loads and rebuilds too.

**Test.** Four more statements in `hostile::no_work_on_values_outlasts_a_timeout_or_a_cancellation_by_a_second`. The test failed before at the
generated column; the two queries were tried by hand on the old program.

**Cost.** A statement whose planning takes over a few milliseconds is planned twice, and is not run on a hub.
Parsing still sees no cancel. It is linear, and the limit on tokens keeps it under a second.
