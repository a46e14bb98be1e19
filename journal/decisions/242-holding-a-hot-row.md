# Holding a hot row

Two things were left of [171](171-deferred-places.md): one in a thousand of the clients that lock in order still got 40001, and interactive
transactions reached half of PostgreSQL's rate.

## Who was overtaken

A commit that waits for a row overtakes its holder after 3 s, or after 0.2 s if that seems idle. Both hit the innocent.

- The holder of a *cold* row may stand for seconds in the queue of the hottest, as one waiter gives it little weight. Now a waiting
  commit's weight grows eightfold every 0.2 s, so whoever holds it up soon goes first.
- "Idle" counted from when the holder had got its row, so a transaction of many statements was idle too. It now counts from its last answer.

| `settle-locks.pgbench` on *banks*, 8 instances, a busy machine, one run each | transactions, about | failed |
|---|---|---|
| before, 1,000 connections | 35,000 | 30 (0.09%) |
| after, 1,000 connections | 30,000 | 4 (0.013%) |
| after, 64 connections | 41,000 | 6 (0.015%) |

Each run includes the start, when the first locks on a table can be missed. A holder whose client is silent for 0.2 to 0.4 s is still overtaken, on purpose.

## Where the time goes

The busiest row changes hands 560 times a second, so it is held for 1.8 ms: three or four statements of 0.28 ms, one write of the log of
0.45 ms, and the wait for the other row. A statement is 25 µs of work. The rest is waking threads, four processes in turn where PostgreSQL has
two; a third of the hub's time went to that. And the holder's statement queued behind the 16,000 others a second that reach the hub.

A quiet 32-core machine, 8 instances, on the disk, a million customers; one run of 5 s each, with 32 and with 128 connections:

| transfers a second | *banks* | *customers* |
|---|---|---|
| PostgreSQL 15 | 2,979; 2,729 | 5,818; 5,799 |
| work stealing, as in 171 | 1,665; 1,644 | 2,728; 3,074 |
| one queue of tasks (journal 220) | 1,417; 1,447 | 2,278; 2,509 |
| the same, calling more threads after 30 µs | 1,465; 1,341 | 2,790; 3,008 |
| one thread of each instance polls instead of sleeping | 1,442; 1,520 | 2,439; 2,467 |
| **and two of the hub's** | **1,968; 1,998** | **3,592; 3,837** |

**Chosen: polling,** only while a row that was waited for is held. The log is also hurried by the commit that hands such a row on.

**Wrong guesses.** That one polling thread would do: it is busy with the others' statements. And that a poller which notices losing its
processor would be harmless on a full machine: at a load of 85 it still cost 35%. So the machine must have had two idle processors in the last 0.1 s.

**Not built: answering a blind `INSERT` at the origin,** from a gap in the keys that the hub has sent ahead. It would be sound, and would save
two of the four visits to the hub, or a fifth of the time. But it needs a guess at the next statement, and fails for any `RETURNING`.

```sh
CONNECTIONS="32 128" scripts/interactive.sh conclave banks customers
SCRIPTS=settle-locks CONNECTIONS="64 1000" scripts/interactive.sh conclave banks
```
