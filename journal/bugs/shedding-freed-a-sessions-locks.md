# Shedding freed a session's locks

**Symptom.** With `shed_rate` set, a session took an advisory lock and stayed idle, as one that elects a leader does. Its instance became a busy home, and another session was granted the lock.
The holder had been sent 57P01, but an idle client does not read its socket. Nothing had failed, and no operator had acted.

**Cause.** Shedding reused the drain's rule, which ends every session that has no transaction open. A drain has no choice, but shedding only saves time.

**Fix.** It spares whoever would lose something: advisory locks, temporary tables, held cursors, channels, and replication connections. A session goes once it has given those up, unless it has had a temporary table.

An independent review found it by reading. `a_home_sheds_no_session_that_would_lose_something_by_it` failed before the fix. It does not cover replication connections.
