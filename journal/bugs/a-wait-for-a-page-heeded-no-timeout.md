# A wait for a page heeded no timeout

**Found by** a review. A short call with a `statement_timeout` of 0.2 s waited for a paused instance's page until the eviction.

**Cause.** Timeouts and cancels were looked at between rows and in waits for locks. A claim knew only its own limit of 8.5 s.

**Fix.** A transaction gives its claim *wait limits*, which count once a wave has outlasted its 40 ms of patience. The claim then fails as it always could, before anything is applied, and the session words that as 57014.
A hub takes the limit from the timeout that already came with the request. A cancel is sent after the request, from level 5 on, and the hub then gives that up. Dropping the whole request at its timeout was rejected: it may be in its commit.

**Tests.** `losses::a_call_that_waits_for_a_paused_instance_heeds_its_timeout` was expected to fail. `bounds::a_statement_that_waits_for_a_silent_instances_page_heeds_its_timeout` fails in all its eight cases without the fix.
`waits::a_call_that_waits_for_a_paused_instance_heeds_a_cancel_and_the_next_does_not` has the cancels.

Beside a savepoint the limits hold for one step at a time, and fail only that. `waits::a_wait_for_a_paused_instance_heeds_its_timeout_after_a_savepoint` was a known issue.

**Cost.** A statement with a short timeout now gets 57014 in a failover, where it used to succeed late.

**Left.** These still wait, until the eviction at most:

- The validation of a transaction with savepoints, which none of them outlives: `known_issue_a_validation_heeds_a_timeout_after_a_savepoint`. See [the attempt](../decisions/721-attempts-on-refusals.md).
- A call whose hub is itself silent. It may have committed, so 57014 could be false.
