# An attempt that was lost dropped a slot, wrote to the log, or timed out

**Found by** independent tests that checked a record of clients' requests.

| how it showed | cause |
|---|---|
| A call said that it had dropped no slot, and the slot was gone. The same went for a reset of the statistics. | Only signals and `setval` were owed by a later attempt. |
| `RAISE LOG` wrote false alarms about half of a payment, and a value whose commit a crash then undid. | It checked only that its guesses were committed. |
| A routine looped on half of a payment until its timeout. | Its reads were checked only after 5 s. |
| 2 to 5% of open transactions beside payments got a needless 40001. | A replay can see half of a commit too. That was allowed for only beside deferred rows. |

**Fix.** See [decision 1311](../decisions/1311-one-gate-for-outside-effects.md), which also has the cost.

**Tests.** In `instance`, `every_later_run_owes_the_change_of_a_slot`. In the session's `later_commits`: `a_reset_of_the_statistics_is_owed_by_every_later_run`, `half_of_a_payment_is_not_logged`,
`a_line_in_the_log_waits_for_the_locks_before_it`, `half_of_a_payment_leads_to_no_timeout` and `a_replay_that_has_seen_half_of_a_payment_is_made_again`.
No test has the crash, or a limit of memory that is met on torn reads.
