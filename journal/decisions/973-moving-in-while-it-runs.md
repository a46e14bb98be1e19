# 973. Moving in while the source runs

## The problem

A dump stops the writers for the whole copy. 3.1 million rows took 8.5 s on three cores, so a terabyte would take hours.

## The design, and what else was considered

| question | chosen | not chosen |
|---|---|---|
| Where does it run? | A command that is a client of both sides. No format or server changes. | `CREATE SUBSCRIPTION`: a worker that must fail over, and a way around triggers in the executor. |
| Which library? | `postgres-protocol` for messages and logins, and `rustls`, under a blocking connection of ours. | `tokio-postgres` 0.7.19 and `sqlx` have no connections for replication, which a slot's snapshot needs. libpq would be a C library in every install. |
| Triggers and foreign keys | Made at the switch. Keys are `NOT VALID` then, and validated beside the new writers. | Made first: triggers and cascades would act twice. Validating at the switch takes time in proportion to the data. |
| Unknown outcomes; two commands | Each attempt raises a number in the state's row, and each commit needs its own number there. | Asking whether a commit landed: it could land after the answer. |
| A large transaction | Applied in parts. The position has its commit's LSN and a count of changes. | Whole: that meets the limits of a transaction. |
| Stopping the writers | A statement trigger on each table, made beforehand, with one function that is replaced. | `default_transaction_read_only`, which `BEGIN READ WRITE` overrides. Locking all tables, which deadlocks with writers. |
| Comparing | At a second slot's snapshot, while the writers run. Afterwards every update and delete must find its row. | With the writers stopped: time in proportion to the data. |
| A killed copy | Whole tables are kept, each with its snapshot's position. | Keeping ranges: they are ranges of blocks, and a change does not say which block it was in. |

## Figures

PostgreSQL 15 with pgbench at scale 20 and a ledger of 700,000 transfers: 4.2 million rows, 533 MB. Three instances and six disks, without LTO or a profile.
Everything shared one busy machine, and all files were in memory.

**The copy,** once each, on 16 cores that other work also used:

| | s |
|---|---|
| four jobs, all to one instance | 5.9 and 6.2 |
| eight jobs | 5.8 |
| no table cut into ranges | 6.2 |
| four jobs, and a seed of 64 blocks first | 4.4 |
| and the ranges dealt out to all instances | 2.7 |
| the same with eight jobs | 3.4 |

The guess that ranges alone would be parallel was wrong. A large `COPY` into an empty table holds it, so the other ranges waited for the first one's commit.
At first all seeds were one phase. A test that keeps one table locked showed that this held up every other, so a range now waits only for its own table's seed.

In turn with a subscription of four workers into a second PostgreSQL that had the keys already, on 8 reserved cores:

| s | 1 | 2 | 3 |
|---|---|---|---|
| subscription | 4.44 | 4.77 | 4.69 |
| `conclave import`, with its check and the schema | 3.98 | 4.32 | 4.00 |

With the seeds as one phase it was 4.70, 4.80 and 4.16 against 3.71, 4.23 and 3.77; and before that 4.67 and 3.84 against 3.97 and 3.84.

**Following.** A pipelined `DELETE` for each row gave 13,000 changes a second, and fell behind. One `DELETE … USING unnest(…)` for each table of a batch kept up with 40,000, and caught up at 30,000 to 50,000.
These were single runs, and not of one build of the servers.

**The switch,** under 1,000 pgbench transactions and 2,000 payments a second, after kills of the command and of two hubs: 0.12, 0.18 and 0.25 s from stopping the writers to the commit, in three runs.
psql's dumps of both sides were equal in the first two; in the last the script asked a dead instance. The books verified in all.

## What stands in the way now

- One connection decodes and applies in turn, so a source that makes over about 40,000 changes a second is never caught up with. The cluster takes ten times that in a copy. The next step is a position for each table, and tables applied side by side.
- A killed copy loses the whole of each unfinished table. Ranges of keys would mend that.
- `--switch` compares again, which reads both sides whole; a table's rows in the cluster are read by one job.
- A command that is paused inside a transaction holds up its successor until the cluster ends its session, which took 30 s.
