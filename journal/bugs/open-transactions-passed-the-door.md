# Open transactions passed the door under overload

**Found by** a test that was written for [the door](../decisions/690-admission-at-the-pace-of-flushes.md).

**How it showed.** Clients that send `BEGIN` and then each statement added rows faster than slow disks took the flushes. The trees outgrew the cache, and payments waited for `disk_read`.

**Cause.** Only whole transactions waited at the door, since the hub could not tell an open one's first statement from the rest. And the door's rate was worked out from all calls, but charged only to those that waited at it.

**Fix.** The origin marks an open transaction's first request that may use rows (`Standing::Opening`), if neither it nor its session has a lock. That waits at the door, in a line of its own.
It is never refused: after 4 s, or at its timeout, it is let in. The rate is now worked out from the calls that are charged.

**Tests.** `overload::open_transactions_begin_no_faster_than_a_home_admits_work` (session) let in 30 of 30 without the fix. `open_transactions_do_not_outgrow_the_cache_beside_slow_flushes` (compaction) was the known issue.
It has no sessions, so it now marks its first request itself, and has three more in each payment.

**Cost.** Under overload a first statement waits for up to 4 s. The mark is sent only from level 5 on. Since none is refused, each connection can still begin one transaction in 4 s.
