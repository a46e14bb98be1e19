# A retried load ruined a standby

**Found by** an independent test of the operator's tools.

**How it showed.** After a load that did not fit, the standby could never be read or promoted.

**Cause.** Filling a tree that nobody could see bound the standby to finish that batch, yet the next try deleted it from the inbox. If that try was cut short for room, it shut readers out until the first was finished.

**Fix.** Only rows from before the commit that keeps their tree are written beside the readers, so they bind nothing. Merely forgetting the first batch would have been wrong: it could have put later rows into a table that a shorter one creates.

**Test.** `no_later_try_at_a_load_that_does_not_fit_keeps_readers_out`, `a_batch_that_was_given_up_beside_the_readers_binds_no_shorter_one`.

**Cost.** If the control node dies while it fills such a tree, the relay brings the load again.
