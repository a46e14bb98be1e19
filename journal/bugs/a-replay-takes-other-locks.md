# A replay swapped an answered lock, and took a sequence for locked that was not

**How it showed.** Two independent tests, of a recorded load and of clients.

1. `SELECT pg_advisory_lock(bank) FROM accounts` was answered, and another client changed that row. The holder then had the new key's lock, and a second session got the old one. A routine's `FOR UPDATE` went the same way.
2. An `ALTER SEQUENCE` had only widened the limits. After another's change its replay replaced the sequence, from a place that it read while others still drew. Their values were given again.

**Cause.** A replay takes no locks, since the first run had them. But nothing made sure that it asks for the same.

**Fix.** Advisory locks, rows that a query locks, and the replacement of a sequence are in the sum that a replay must repeat (`replay::writes`). A session's locks stay in it after `ROLLBACK TO`.

**Tests** (session). `answered_writes::so_do_the_locks_that_it_has_asked_for` and `replays::a_replay_does_not_take_a_sequence_for_locked_that_others_still_draw_from` failed before.

**Cost.** Both are 40001 now. An open transaction makes a hash for each such lock.
