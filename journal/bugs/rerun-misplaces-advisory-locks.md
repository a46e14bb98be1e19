# Later runs misplaced advisory locks

**How it showed.** Two clients claimed one job; a lock was granted that another had; locks leaked, or were released unknown
to their holder.

**Cause.** A later run took the outcomes of locking and unlocking from the tape, and nothing made the real grants agree with
it.

**Fix.** Each run has its own `Claims`, which start from the session's. A lock is granted before it is claimed, or adopted
from a lost run. One that the client knows of is released only when answers leave, and so is any that the surviving run does
not claim. Only a replay takes outcomes from the tape, and it fails if it ends up claiming a lock that is gone. The warnings
of `pg_advisory_unlock` and of signals are repeated.

**Test.** `sql/tests/simulation/locks.rs`, the first three.

**Cost.** An unlock takes effect at the end of its request, or once that has waited long for another lock, and no longer in
its middle.
