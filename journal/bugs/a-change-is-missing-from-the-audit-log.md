# A change whose instance died was missing from the audit log

**How it showed.** It was documented. An instance that is killed just after it has committed `CREATE USER` had written no line of it.

**Cause.** The line was queued after the commit, and written later still.

**Fix.** A line, `committing`, comes before the commit, which waits beside the workers until the log's thread has written it. A log that takes nothing for a second
is not waited for until it moves again, since a change may hold tables meanwhile.

Rejected: keeping the log in the database, which would be a new format and would grow for ever.

**Tests.** `promises::a_change_whose_instance_dies_as_it_commits_is_in_the_audit_log`; `log::a_log_that_is_stuck_is_waited_for_once`.

**Cost.** Two lines for each change, which share a role's quota, and one more for each commit that is tried again. The line is as durable as standard error makes it.
