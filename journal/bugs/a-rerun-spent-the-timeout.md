# A run that met no conflict spent the timeout

**Found by** an independent test of the work on replays. No release has it.

**How it showed.** A statement of 1 s got 57014 under a timeout of 1.5 s, with no other client. It wrote and returned over 2 MiB, or asked for `statement_timestamp()` after a write.

**Cause.** Both make the request run again, and all runs of a step shared one timeout.

**Fix.** These two causes start the timeouts anew. Each of the three places that raise them does so once in a request.

**Cost.** Such a statement may take its timeout once more before it gets 57014.

**Test** (session, `early_answers`). `a_run_that_is_repeated_without_a_conflict_spends_no_timeout`.
