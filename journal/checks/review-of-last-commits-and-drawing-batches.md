# An independent review of last commits and drawing batches

It covers [1180](../decisions/1180-batches-that-draw.md), [1181](../decisions/1181-a-last-commit.md), and the names of relations outside `public`.
All runs used real processes of a test build on a saturated machine, once each. The rates show only large differences.

## Found and fixed

**A last `COMMIT` within a loop over rows gave wrong answers on the fast path.** A commit first reads the loop's query to its end. The hub did not, if `RETURN` followed.

| `FOR r IN … LOOP COMMIT; RETURN; END LOOP` over | PostgreSQL 15 and the origin | the hub |
|---|---|---|
| a query or a cursor whose later row divides by zero | 22012 | committed |
| `UPDATE … RETURNING` | 55000 | committed |
| 30 calls of a function that writes | 30 writes | 1 write |

Such a `COMMIT` is declined again. The simulator's test of endings has these loops now, and failed for the cursor before the fix.

**One ordinary role's drawing batches held up another role's batches on another table.** An instance has one queue for all wide transactions, and each drawing batch kept it while it waited for a row.
That needed no idle client, only 24 connections on a table that was not yet hot. Single payments did not wait.
Now a batch keeps only the queue of the first table that it writes, which it enters after a deadlock.

| | before 1180 | with 1180 | with the table's queue |
|---|---|---|---|
| unrelated batches in 10 s | 5,863 | 236 | 3,499 |
| their longest wait | 0.02 s | 2.2 s | 0.1 s |
| the same beside an idle holder of a row | 0.02 s | 2.9 s | 0.07 s |
| drawing batches in those 10 s | 71 | 209 | 957 |
| `audited`, payments a second over the first 20 s | not run | 5,600 | 4,100 |
| its p99 in the 15th second | | 0.4 s | 4.5 s |
| `orm`, the same | 110, with errors | 2,000 | 1,700 |
| its p99 in the 15th second | none settled | 0.7 s | 14 s |

**The fix has a price:** on hot tables new batches no longer wait behind those that hold locks, so the crowd does not quite dissolve. Keeping the common queue only for hot tables was not tried.
The simulator has no test of the stall. In the one that was tried the old behaviour passed too, probably because no drawing batch entered the common queue.

## What held

- 40 endings in 15 forms of request were compared between a hot table, a cold one and PostgreSQL, with their effects and settings. The forms include blocks, pipelines, `Flush`, a row limit and a chained transaction.
  The endings include handlers, nested calls, deferred constraints and triggers, `pg_notify` (its delivery was not checked), `SECURITY DEFINER` and `SET search_path`. `COMMIT AND CHAIN` in a routine, and other `SET` clauses, get 0A000.
- Twice, over 50,000 calls with a local timeout, a deferred foreign key and a last `COMMIT` ran while the hub was killed three times and paused once. None was lost or doubled, each `INOUT` value was the stored one, and no timeout leaked. The checker saw a planted loss.
- A new origin with a hub of 0.5.0 answered alike by either route. An origin of 0.5.0 with a new hub answers a call that `Close` follows as PostgreSQL does, where it would itself give 0A000.
- Drawn numbers and times were in the order of each row's changes, in 2.4 million rows. Cancelled batches were answered within 0.5 s. Few batches met their timeout, so that was hardly tested.
- `top --json` of 0.5.0 had `"bank\u0000t"`, and now has `"bank.t"`, as the changelog says. A table `"bank.t"` in `public` has the same name there, and `pg_stat_statements` adds their counts.

## Left

On the fast path, a deferred trigger's notice follows the call's `CommandComplete`. In PostgreSQL it precedes it, if the procedure commits. Both come before `ReadyForQuery`.
