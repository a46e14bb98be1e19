# A standby claimed commits that it lacked

An independent review found both of these.

**The time.** An old primary's first bookmark said that it had every commit up to the moment at which it began to follow. But its successor has been committing since its promotion:
for up to 4 s as a rule, and for any time if the command was interrupted. If the successor was lost before a relay had caught up, `promote` printed a time after commits that were gone.
The bookmark now begins at the time up to which the successor had followed. Test: `an_old_primary_that_follows_late_claims_no_commit_that_it_lacks`.

**A refusal that was none.** A control node goes on with the order of a command that was killed. The next command saw a standby, asked for its promotion, and was told that it is no standby.
It ended there, with the old primary demoted and not following. It now looks again after a refusal. Seed 16 of `a_switchover_goes_on_after_any_fault_at_any_step` showed it once a message had grown.
Test: `a_command_that_is_run_again_at_once_does_not_call_a_promotion_refused`.
