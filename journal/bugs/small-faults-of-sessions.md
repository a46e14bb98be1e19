# Small faults of sessions

**How it showed.** `RESET ALL` undid `SET ROLE`. A transaction that became read-only late could get 40001. A deferred
trigger's warning was lost on the hub. A statement that was prepared last was forgotten if the commit failed. A commit could
be routed with earlier statements bound to a later search path. A replay was held to the timeouts of its old statements, and
a cancel that met it destroyed the savepoints.

**Cause.** Each path did for itself what the ordinary one does, and left out a part.

**Fix.** `RESET ALL` keeps the role. After each step, a transaction that is now read-only moves to a snapshot. The origin
passes on all of the hub's answers. A failed commit blames no step. A transaction whose search path has changed stays at its
origin. A replay has no timeout of its own, and waits only as long as the new step may; if that or a cancel ends it, the new
step fails, and the savepoints stay. (For the held cursor, the warning of `pg_advisory_unlock` and the false 40P01, see the
entries on portals, advisory locks and waits.)

**Test.** `sql/tests/simulation/sessions.rs`, the last five, and the last two of `waits.rs`. That of the search path was not
seen to fail before.

**Cost.** After a cancel within a savepoint, the error comes only once the replay has ended, or has been cancelled again.
