# A drain gave drivers no code

**Found by** [the audit of 0.3.0](../checks/audit-of-0.3.0.md). psycopg's pipelines and asyncpg saw a closed connection, and so an unknown outcome.

**Cause.** They report an error only once `ReadyForQuery` has come. The server sent a fatal 57P01, and hung up.

**Fix.** For 0.25 s each request gets that error and a `ReadyForQuery`. Its status is "failed", since a driver that takes the session for idle lets a commit succeed without asking.

**Cost.** A client that does not hang up holds a drain up for 0.25 s more.

**Left.** A client that is idle through that time finds the fatal error and the end together, as after PostgreSQL's shutdown. The process must end some time, so no wait closes that gap.

**Tests.** `clients::a_drain_gives_every_busy_driver_its_code`. `drains::a_commit_that_waits_for_the_disks_at_the_end_of_the_grace_is_answered` again needs [the longer last call](drain-leaves-a-commit-unknown.md).
