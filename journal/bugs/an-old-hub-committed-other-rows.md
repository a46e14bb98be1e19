# A hub of 0.6.0 committed other rows for a new instance

**Found by** an independent test of the work on replays.

**How it showed.** In a mixed cluster, a `Flush` and a bare `Sync` through a new instance committed other rows than were answered for, 20 times of 20.

**Cause.** The request went to the hub, and 0.6.0 compares a replay only when it comes to a new statement.

**Fix.** Below level 7, a request that ends a transaction with no new statement runs at its origin. An old hub still gives all the `Execute`s of a request one `statement_timestamp()`, as the changelog says.

**Cost.** Until the upgrade is finalized, such a transaction comes back from the hub and is replayed. That has not been timed.

**Test** (session, `early_answers`). `no_hub_commits_for_a_bare_sync_before_the_upgrade_is_finalized`.
