# DISCARD ALL was undone by a later error

**Found by** an independent test of drivers and the protocol.

**How it showed.** A statement under the same `Sync` failed, and the last user's role and settings were back.

**Cause.** It was left in the implicit transaction.

**Fix.** It commits at once, as in PostgreSQL.

**Cost.** None.

**Tests.** `discard_all_stands_whatever_follows_it` (compatibility).
