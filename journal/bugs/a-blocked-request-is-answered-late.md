# A blocked request was answered after 14.5 s

**How it showed.** In the audit, with both mirrors of some data paused, a request that took an advisory lock, slept for 30 ms and read a table got its 57P03 after
14.5 s, against 10. The documents also excused long statements, which had 8.5 s for each wait.

**Causes.** The audit's record was not kept, so these come from reading; the simulator shows each with a request of that form.

- The deadline covered only the run. The locks that it had taken were released afterwards, by a commit that the same failure blocks, and the answer waited
  9 s more for that.
- A sleep, 128 rows or a wait for a row lifted the deadline or began it again, and so did each transaction of one message. A wait that gives up without
  an error, as an unlock does, was then followed by the next.

**Fix.** Everything that a request waits for now lies under the pulse that watches all requests (`sql/src/deadline.rs`).

- What follows the run gets the rest of the deadline and a quarter of a second (`Engine::see_out`). A release goes on in its own task, as it always has.
- Lifted or not, a request is charged for the time in which it stands still while its instance sees a failure: a silent member or disk, or a recovery. At 9 s it is given up.
  Time in which it gets on, or stands still with no failure in sight, is given back. So slow disks end no report, and nor do failures that are hours apart.

**Tests.** `bounds::a_blocked_request_is_answered_in_time_though_it_has_locks_to_release` and `a_long_request_is_not_blocked_for_longer_by_two_failures_than_by_one`
failed before the fix. `a_long_request_outlasts_a_failure_that_does_not_block_it` guards the other side.

**An independent review** found two faults in this, whose tests failed before they were mended.

| fault | fix | test in `bounds` |
|---|---|---|
| An unlock, `COMMIT` or `ROLLBACK` succeeded while its release was blocked, so others could be refused a lock that was known to be free. | The request ends with 08007, and an open block fails. 57P03 would tell the client that it still has the lock. | `a_release_that_is_blocked_is_not_acknowledged` |
| A report on several threads got 57P03 beside a failure that did not block it. Only its workers got on. | Their progress counts for it. | `a_report_on_several_threads_outlasts…` |

It found no untrue answer. `early_answers` blocks ten forms of commit in five ways, for about as long as their deadline, and looks for every row that was refused; 60 seeds passed.

**Cost.** A request that waits for a row through 9 s of some failure gets 57P03 even if that failure is not what it waits for. A commit can be followed by 08007 for
the sake of its locks. A request that has an error of its own keeps that, and its locks may then be released after its answer.
