# Notifications that nobody heard

Two bugs, both found on real processes by an independent review. Neither was in a release.

**A draft's notifications were dropped.** `UPDATE large …; NOTIFY a` and `CREATE INDEX …; NOTIFY a` committed, and sent nothing. A draft never commits itself: another
transaction adopts its writes, but not those to the root tree, where the queue is. Adopting them would have been wrong too, since their positions come from the draft's snapshot.
The draft now keeps its list, and the adopting transaction appends it.

**A burst made a listener deaf for good.** After about 700 kB at once, the read of 256 rows counted as long. Such a read ends in a conflict until it is restarted on a snapshot,
but the listener began a new transaction at each poll. It heard nothing more, and got no error. It now restarts, and reads 32 KiB at a time so that it seldom has to.
The first guess, that its 250 ms of patience ran out, was wrong: the poll returned at once.

**Tests** (session, `notifications`): `a_draft_sends_its_own_among_those_of_others`, `bursts_are_heard_as_the_queue_wraps_but_not_by_one_who_falls_behind`.
The failures were seen with scripts against the unmended program. These two tests were run only after the fixes.
