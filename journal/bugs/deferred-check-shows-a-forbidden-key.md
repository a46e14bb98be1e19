# A deferred foreign key showed a key that the role may not read

**How it showed.** An independent review saw the key in the detail of the error that a lone `COMMIT` gave to a role with no grant
on either table.

**Cause.** That of [the deferred triggers](deferred-trigger-runs-as-administrator.md): with no role, nothing was taken out of
the error. Errors that end a whole transaction, such as those of a large change's last round, were not redacted at all.

**Fix.** The commit acts for the session, and an executor without a principal shows nothing. `Session::advance` redacts the errors
that bypass the held answers.

**Test.** `rights::what_is_deferred_to_a_lone_commit_runs_as_the_role`.

**Cost.** None.
