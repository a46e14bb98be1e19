# A block of a sequence could not be reserved beside steady draws

**How it showed.** `setval(s, nextval(s) + n)`, sent whole, got 40001, 57P03 or 08007 with no fault while others kept drawing. That breaks P56 and P70.

**Cause.** Any draw between its `nextval` and its commit may be from the block, so it ran again. Nothing kept the next draw away.

**Fix.** After two such losses it holds the sequence, as a slow writer holds its tables, and draws wait (`execute::contest`). The commit checks all that it did before, so no value rests on the hold.
An open transaction gives it up before its client is answered. A waiting draw that finds itself in a cycle removes it, since PostgreSQL would have no deadlock there.

**Tests.** `a_block_can_be_reserved_beside_a_client_that_keeps_drawing` was a known issue. Those in `sql/tests/simulation/contests.rs` were seen to fail without the hold, its release, or its removal.

**Cost.** Draws wait for one run of that transaction, however long it is, and `lock_timeout` can end them. Taking the hold and ending it are two more changes of schema.

**Left.** The writers of the tables that draw from the sequence wait too. So it is not held for a role that could not lock those, nor for large work that only reads one (P59).
They can starve as before: `known_issue_any_role_can_reserve_a_block_beside_steady_draws`.

**Attacked.** An independent review ran reservations, inserts, looks at `last_value` and `pg_dump` on three real instances, with cancels, closed connections, a pause and a kill. No value came twice, and no look or
dump was behind. No hold outlived a cancel (also under a savepoint), a timeout, a termination or a `DROP SEQUENCE`. It found [one stall](a-draw-waited-for-its-own-turn.md), which is older.
