# An instance whose tasks waited for each other stayed a member

**How it showed.** Two tasks shared out the room in an instance's log, and each waited for what the other had. No thread was blocked and heartbeats
were sound, so nothing acted. Its commits waited for ever, and so did every recall of its dirty pages.

**Cause.** Only a thread that sleeps in the middle of a task, or a pool that runs no task at all, counted as a deadlock.

**Fix.** Claims and holds run out by themselves. Room in the log does not, and nor does the wait for its writer, so the log is watched
(`pages/src/instance/impasse.rs`). If it stands still with no write under way, while records wait in it or its room is hoarded, and the instance
waits for no disk, page or recovery, that is an *impasse*. After 2 s an idle instance reports itself stuck, and the others evict it. A busy one does so after 10 s,
and one that nobody evicts resigns after 12. The time is counted in the watcher's own steps, so neither a pause nor a full machine adds to it.

A commit kept its room in the log while it waited for a table's holder, who may need that room. It now gives the room back first, so that such a wait cannot
pass for an impasse. That was found by reading; the transactions' `fairness::a_commit_keeps_no_room_in_the_log_while_it_waits_for_a_holder` fails without it.

**Tests.** `churn::a_member_whose_tasks_wait_for_each_other_is_evicted`, `so_is_the_only_member` and `so_is_a_member_whose_log_is_never_written` failed
before the fix. `a_member_that_waits_with_all_the_room_for_a_slow_disk_stays` guards the other side.

**Left.** A deadlock that blocks neither a thread nor the log's writer or room is not seen. None is known; the README lists it.

**Cost.** One look at the log five times a second.
