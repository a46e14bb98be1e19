# What else leaves the fast path

Found by reading each use of `Executor::identity`, `Decline`, `Unchained` and `Unfit`. *Gone* is from level 6 on.

## Declined, or never sent

| the work | now |
|---|---|
| users, settings, the database, the address, `pg_backend_pid()`, identifiers; `SET` of a label | [gone](910-lending-a-session.md) |
| a routine with its owner's rights, where a schema has a user's name | gone |
| a `DateStyle` other than MDY; another encoding; `client_min_messages` below `notice` | gone. The last two are forwarded, but not chained |
| a literal time in a routine, such as `'9999-12-31'` | declined once for each session, which then lends its first reading |
| `SET LOCAL lock_timeout` | gone, but a wait of over 20 ms goes back to the origin |
| **a local `role`, `search_path`, `TimeZone` or `statement_timeout`; `RESET`** | **left.** The origin plans, describes and times the later statements, so it would have to follow the hub |
| **a savepoint; `DO`; `COMMIT` in a routine; a cursor** | **left** |
| a deferred constraint that fails | left. It costs only refusals |
| `currval` of an earlier transaction; a session's advisory lock; `setval`; `pg_sleep`; statistics, sizes, slots and signals | left: no ordinary payment has them |
| `too_long`, `large_answer`, `needs_bulk`, `needs_snapshot`, `other_plans`, `other_home`, `table_lock`, `lock_wait`, `deadlock`, `failed`, `unavailable` | left on purpose |

## Forwarded, but not chained

A statement's first three runs in a session. A call of over 16 statements, a named portal or a limit on rows. A literal that depends on the time or picks an index.
A session that listens, or logs its changes. A call with another home. All are left.

## Not lowered

A scan of a range, a sort, an aggregate, an outer join, a query in `WITH` that is read twice, a function that returns a set, a statement's trigger, dynamic SQL and `set_config`.
Only that instruction is interpreted. Profiles showed that the cost was mostly not in interpreting, but in operators that were built for large inputs:

| cause | share of the hub | change |
|---|---|---|
| A join of two single rows did not count as single, so a third table was joined by hashing. | `aliases`, not counted apart | It counts, and is lowered. |
| A look-up join read 16 rows ahead, even under `LIMIT 1`, and hashed their partners. | 31% of `exchange` | Its first four rows go one by one, and its scan is told the limit. |
| Each hash table began with 128 partitions. | 7 to 9% of `exchange` and `statement` | It begins with one, up to 4 KiB. A change of one row in `WITH` is joined by a loop. |
| `jsonb` was written as text, and parsed again. | 7 to 8% of `audited` and `outbox` | Short ones are written in their normal form. |
| Each `record` has 64 slots, which were dropped one by one after an instruction. | 7% of `aliases` | A plain loop. |

**Wrong guess:** that the last was contention for the counts of the fields' names. Each thread now has its own copy of those, which did not remove it. No change was timed by itself.

## The ten ledgers

*banks*, on an idle 32-core machine with 8 instances and 24 disks, without LTO or a profile. Thousands a second, **once each** and for 2 s, with the books verified. The processors waited for the host for 33 to 84 s a round.
PostgreSQL was not run; it settles 4,000 to 9,000 on these.

| | 16 pipelines, before | after | runs thrown away for each payment | 1,000 single connections, after |
|---|---|---|---|---|
| `aliases` | 35 | 55 | 0.87 | 45 |
| `append-only` | | 108 | 0.43 | 122 |
| `audited` | 0.2 | 29 | 0.46 | **3.3** |
| `cards` | | 94 | 0.69 | 89 |
| `exchange` | 26 | 43 | 0.92 | 41 |
| `journal` | | 30 | 0.87 | 27 |
| `limits` | | 61 | 0.66 | **6.0** |
| `outbox` | | 71 | 0.48 | **3.6** |
| `statement` | 37 | 45 | 0.88 | 45 |
| `tariffs` | | 79 | 0.46 | 86 |

## What stands in the way

**A convoy, with many single calls.** The three in bold draw from a sequence after they have locked a busy row. They threw away 1.8 to 3.9 runs for each payment, from 1.5 to 3.5 s after 1,000 clients had begun at once on new tables.
On a busy machine `outbox` did the same in its first second, with 852 declines for `lock_wait`, and then settled 60,000 to 85,000. Whether it ends on 32 cores is not known.
The likely cause, which is not proved: until the hub masters the locks, a draw makes them real. Each worker that waits for one gives up its permit, so all 1,000 calls begin, and they go on without permits.
The next step is to let a worker that has waited for a lock or a priority go on only with a permit.

**Conflicts.** The busiest account is in a quarter of the payments, so the rate is at most four over the time from its read to the commit: 100,000 at 40 µs.
`exchange` settled more on 8 cores (73,000) than on 32, since a run that is lost latches the same leaves. Thresholds of the width three times as high, or half as high, changed its rate by under a tenth:
chains that end early, or wait, escape the width.
