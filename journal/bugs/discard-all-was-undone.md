# DISCARD ALL was undone by a later error

**Found by** an independent test of drivers and the protocol.

**How it showed.** A statement under the same `Sync` failed, and the last user's role and settings were back.

**Cause.** It was left in the implicit transaction.

**Fix.** It commits at once, as in PostgreSQL.

**Cost.** None.

**Tests.** `discard_all_stands_whatever_follows_it` (compatibility).

**The first fix** also committed the statements before it, as an independent test of that fix showed. After those it now gets 25001, as in PostgreSQL
(`a_request_that_fails_outside_a_block_is_answered_and_leaves_nothing`).
