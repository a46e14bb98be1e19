# Innocent holders were ended with 25P03

**Found by** the strict audit (`cut-from-vote-disks`) and an independent record of clients, on 0.4.1.

**How it showed.** One instance was cut off from the vote disks. Sessions on the others, whose clients had never paused, were ended for keeping others waiting, some at the start of their next request.

**Cause.** Only a lock's master excused time, and only while it saw a failure itself. It sees none while the victim's heartbeats still reach it, but a holder that needs one of the victim's pages waits all the same.
Nor can a master see a wait at another master. And a report could arrive after its transaction had ended.

**Fix.** The holder's own instance decides, by what the session is doing and not by a longer list of failures. A request with little to do that has taken over `lock_blocking_grace`
is waiting for the cluster, and its own deadline bounds that. Such time is deducted, as is a wait for another's row. A report that is too old for the session's transaction is dropped.

**Wrong guesses.** A wait for an advisory lock on the hub looked the same, which an existing test caught; the hub's reports tell it apart. And an independent test of the fix still saw long statements ended.
Those are now excused while they stand still.

**Cost.** If a holder waits for a row at another master, the requests behind it are not added to that row's holder, who is ended by its own waiters alone: after 30 s at worst.

**Test.** `blockers::a_holder_is_not_ended_for_the_time_that_another_instances_failure_takes`.
