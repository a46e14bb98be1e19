# An independent review of open transactions

Of the early proof, the single release, intents, deadlocks across a change of master, `defer_inserts` and `SKIP LOCKED` (journals 930 to 933).
The real program ran on one busy machine, with three or four instances and five disks.

## Found, and fixed

| what | takes | cause |
|---|---|---|
| **A cursor with `SKIP LOCKED` left out a row that had a new key, in silence.** | plain use: one earlier `FETCH` | The row had been read ahead, so it counted as given. The first test's rows were too wide for that. |
| **The same** | level 5, a dead writer, or a bulk change | It chose not to fail workers. It is now 40001. |
| An intent lasted 3.5 s, and could last 16. | a reader that goes on to other rows | Each new intent renewed all. |
| A worker got 55P03 for a row that it had locked. | `SKIP LOCKED` or `NOWAIT`, then `UPDATE` | Only the try passed the intent. |
| 40P01 where PostgreSQL has no cycle. | the reader waits for `pg_advisory_lock` | That wait cannot yield, so the newcomer was the victim. |
| A plain query waited 1 s, and got 57014. | `SET LOCAL statement_timeout` in its message | The wait knew only the limit from before the message. |
| Five queries in one message waited 5 s. | a long holder | Nothing bounded the sum, though a request has 10 s. |

Each has a test. The manual said that an intent makes nobody fail. Two ways remain, and it now names them: a writer with a short `lock_timeout` gets 55P03
behind a reader, and a reader gets 40001 if the writer that it waits for changes a row that it was shown before.

## What held

| check | size |
|---|---|
| A record of twelve kinds of transaction on six rows, while mostly the hub was killed, drained, paused, or cut from the disks, the instances or both. Judged: no cycle of dependencies and real time, also for those that failed; no read older than its request; no two holders of a lock; no loss, and no effect of a failure; `NOWAIT` succeeds once a commit is answered; no lock is left. A planted stale read, overlap and loss were each found. | 176,000 transactions, 42 faults |
| The same at level 5, with one instance and all disks on the earlier program | 48,000, 8 faults |
| Payments with `defer_inserts`: entries chain, and shown values and counts are the committed ones | 33,000 commits, 6 faults |
| Deadlocks of rows, tables and both kinds of advisory lock, `lock_timeout`, `statement_timeout`, `NOWAIT` and a cancel, while the hub is killed, drained or paused | all within 2 s; a pause delayed each to the eviction, at 0.8 s |
| An evicted instance whose clock stood still, or that only its clients can reach | no stale answer, no lock |
| Random sessions and interleavings, beside PostgreSQL 15 | 250 each |
| `SKIP LOCKED` on joins, beside PostgreSQL 15, with the rows that end up locked | 117 equal, 63 refused with 0A000 |

Not tested with real processes: vote disks that are far, so that rounds overlap, since this machine cannot delay packets; several homes; roles other than the administrator.
Nothing tests that an origin releases again after a roll call. If it did not, the master's review would free those locks within a second.

## Changed tests

The change renamed one word in the table of retries, and deleted nothing. A case that reads by an index had been left out of `few_fail_that_read_a_busy_row_and_then_update_it`, and is now in it.
