# A `setval` in large work was private until its transaction ended

**How it showed.** `BEGIN; CREATE TABLE …; SELECT setval('s', 500)` was answered, and another client then drew 1. If the instance died, the call was lost.

**Cause.** Carrying it out is a change of schema, which has its own transaction run again. So it was put off, lest a restore run once for each of hundreds of calls.

**Fix.** Whatever is pending is carried out before answers leave (`publish_moves`), once for each sequence however often it was set. A draft survives a change of schema, so it goes on, and runs
again only when it next uses one of those sequences, commits, or is about to drop its steps. A small transaction runs again at once, and becomes a draft after eight sequences.

An early `setval` back has two dangers that a late one had not. A draft might work it out from an old snapshot, so its reads are checked first. And after `TRUNCATE` or
`ALTER TABLE` a client counts on PostgreSQL's lock, so those tables are held first, if they draw from the sequence.

A random comparison with PostgreSQL then gave a lone client 40001: the guard of a handover took the transaction's own later draws and `setval`s for another's. Its own draw now
ends the guard, and its own `setval` checks it for the last time.

A transaction that cannot run again would not survive the change of schema. That was [mended later](a-setval-that-cannot-run-again.md).

**Tests.** In `shown_values.rs`: `a_setval_in_large_work_is_seen_at_once`, which was an expected failure, and those after it.

**Cost.** An open transaction that is large, and sets a sequence that it has not created, runs twice, but for the loads that are kept. If what it was shown has changed by then, it gets 40001.
