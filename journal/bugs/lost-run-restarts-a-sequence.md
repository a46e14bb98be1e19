# Runs that were thrown away carried out setval

**How it showed.** A daily reset of invoice numbers gave a number twice on most days. `setval('s', last_value + 100)` ran a
thousand times (setval-is-applied-many-times). A load with a dozen `setval`s never committed (load-with-setvals-never-
commits).

**Cause.** `setval` committed apart at once, and made its own transaction run again. That run read the sequence afresh, might
not call it at all, and counted as lost.

**Fix.** See `execute/place.rs`. The sequence now counts in the run's memory, and its place is stored by the commit, or apart
after a confirmed rollback. Only a small transaction that stays open still sets it at once, as others must see that: after it
has queued for its rows, and with `last_value` on the tape. A later run that does not call it just so gets 40001. A sequence
that a transaction has created counts in memory too, so no lost run moves it.

**Test.** `sql/tests/simulation/sequences.rs`: `only_the_run_that_counts_sets_a_sequence`, `setval_is_applied_once`,
`a_load_commits_with_many_setvals`. `setval_follows_the_rows_that_it_was_computed_from` asked for a second application, and
now asks for 40001 there.

**Cost.** In large work and migrations, others see a `setval` only when the transaction ends. It gets 40001 if they have
drawn past it.
