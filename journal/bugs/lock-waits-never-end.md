# Waits for locks that never ended

**How it showed.** A deadlock of a table and an advisory lock outlasted both clients. An exclusive lock starved behind shared
ones. `ROLLBACK TO` kept locks. A wait of 30 s with no cycle gave 40P01.

**Cause.** Waiters polled with no queue, nothing looked at the socket, and a deadlock was guessed from the time and the order
of tokens.

**Fix.** A lock's row lists its waiters in order, and `LOCK` queues in such a row too. After 0.8 s a waiter surveys who waits
for whom on all instances (`activity/deadlock.rs`), for rows, tables and advisory locks. A cycle counts once two surveys show
the very same waits; one member gives way, or goes first if it waited only for its turn. Each poll looks whether the client
has gone. Savepoints cover advisory locks. The hold of a `LOCK` that is rolled back is removed once that answer is sure, and
the transaction then runs again without it.

**Test.** `sql/tests/simulation/waits.rs`.

**Cost.** An instance with such waiters asks the others up to five times a second. A transaction that has built trees or
loads keeps the tables of a `LOCK` that it rolls back, since those rest on the holds. The rows of locks and the survey's
messages have changed.
