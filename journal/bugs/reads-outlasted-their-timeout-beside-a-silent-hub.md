# Reads outlasted their timeout beside a silent hub

**Who found it.** An independent test that kept a record of requests.

**How it showed.** The hub paused. Of 16 statements on another instance, with a timeout of 0.2 s or a cancel, 12 waited for the eviction: a query by key, a sum, a report's queries and a cursor. None could have committed.

**The cause.** Each wait had to heed the limits by itself. A snapshot's questions did not, and a request that was sent whole counted as a commit in doubt.

**The fix.** The rule is that a request which cannot have committed ends at its timeout or cancel, wherever it waits. It now holds in one place: the pulse that gives up overdue requests also gives up one that has been interrupted from one beat to the next.
A request is exempt from the moment at which it may commit. If that were ever forgotten, its phase would still make the answer 08007, and not 57014.
Passing the limits to the snapshot's questions was the other option. It would have left every other wait to remember them.

An independent test of the fix found two faults. A `COMMIT` with long deferred triggers got 57014, which was new: a commit now has no time of its own (`a_commits_deferred_work_has_no_timeout`). And the error of a transaction with locks still waited for their release.

**What is left.** Giving a request up loses its whole transaction, so one with savepoints is exempt too. A hub answers a chain of pipelined queries all at once, so the chain gets the sum of their timeouts. One timeout would refuse valid work.

**Tests.** In the session's `waits`: `a_report_heeds_its_timeout_beside_a_paused_instance`, `whatever_cannot_have_committed_heeds_a_timeout_and_a_cancel_beside_a_paused_hub` and `a_commit_that_a_paused_hub_may_make_outwaits_a_timeout_and_a_cancel`.

**The cost.** A few stores for each statement, and one more reading of the clock if it has a timeout.
