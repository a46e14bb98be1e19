# A new role could see and end the sessions of a dropped role of its name

**How it showed.** After `DROP USER bank; CREATE USER bank`, the new role read the old one's statements in `pg_stat_activity`, and could
cancel or end its sessions. The old sessions also counted against the new role's connections, memory and share of the threads.

**Cause.** Rights went by the role's identifier, but a session's record, a signal's sender and every account went by its name.

**Fix.** All of them go by the identifier: the record and the signal, the budgets of memory and of spilled space, the rests after
holds, the count of connections and the throttle. `Rights` no longer offers a comparison by name.

**Test.** `rights::a_new_role_neither_sees_nor_ends_the_sessions_of_a_dropped_one_of_its_name`, which was a known issue.

**Cost.** A session's report and a signal carry an identifier, so the protocol's version is raised.
