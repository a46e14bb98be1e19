# Deferred triggers ran as the administrator

**How it showed.** An independent review found that when `COMMIT` arrived by itself, as with every driver, a deferred trigger
changed a table that the role may not touch.

**Cause.** An executor kept an optional role, and none meant the administrator. Only the start of a statement set it, and a lone
`COMMIT` starts none. The workers of a parallel query had none either.

**Fix.** An executor now has a `Principal`, which is `Nobody` until something sets it. Rights are looked up from it at each use,
and never kept (`execute::authority`). `Block::discharge` acts for the session, and workers inherit their query's principal.

A large change that catches up at a lone `COMMIT` may call `nextval`, and so keeps the principal of its own statement.

**Test.** `rights::what_is_deferred_to_a_lone_commit_runs_as_the_role`.

**Cost.** One lookup of the role for each statement of a role.
