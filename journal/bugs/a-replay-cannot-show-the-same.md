# A lone client got 40001 because a replay could not show the same again

**How it showed.** Some sixty kinds of answer were each followed by a statement that has the transaction run again, on real processes with nobody else connected.

1. `BEGIN; SELECT n % 7, count(*) FROM t GROUP BY 1; INSERT …` got 40001 on 40,000 rows, though not on 10,000 or 400,000.
2. So did `LOCK` or large work after `pg_stat_activity`, `pg_locks` or `EXPLAIN ANALYZE`.

**Cause.** The query had been planned by cost, on a snapshot, and its workers' groups come in another order than one thread's. The write leaves the snapshot, and
only a far longer scan makes a draft, which has one again (1). Those answers tell of the moment, and not of data (2).

**Fix.** A replay that differs, of a writer with a query that was planned by cost, is tried once more as a draft (`may_need_its_plans`). Sessions, locks and timings are kept
on the tape, up to 4 MiB (`execute::sights`).

**Tests.** `a_lone_client_may_write_after_a_long_query_without_an_order` and `a_lone_client_may_lock_after_it_was_shown_sessions_locks_or_timings`, both seen to fail.

**Cost.** Such a writer runs once more, also before a 40001 that it has earned, and then commits as large work does. A transaction that has looked at sessions, locks or timings stays off the hub.

## Over half a million random numbers

The tape keeps about so many values of each source, so a lone client that was shown what rests on more got 40001 at a replay. Further random numbers are now a hash of a secret seed
of 128 bits and a count, which is all that the tape keeps of them. Each costs one SHA-256. `a_lone_client_may_lock_after_a_million_random_numbers` was a known issue.
An independent review drew 100,000 UUIDs across that limit, after a rollback to a savepoint: all were distinct, and the same after a replay.

**Left.** Readings of the clock follow from no seed, so they must be kept, and memory is bounded.

**Tried, and not kept.** With the tape's limit lifted for the clock, a real instance took a `LOCK` and committed after ten million readings. But its peak memory rose from 66 to 177 MB, some 11 bytes for each.
Only a role's tape is charged to a budget, so one statement of an administrator could exhaust an instance's memory. Any higher limit would only move the refusal. Spilling the readings to the disks was not tried.
