# Review of the speed work in the executor, transactions, trees and runs

An independent review of the changes since 0.2.0 to `plan`, `execute`, `value`, `locks`, `sequences`, `transaction`, `tree`, `runs` and the buffer cache. Retention and the stream were not its subject.

## Found

| what | how |
|---|---|
| [A wrong "absent" from `empty_tail`](../bugs/tail-hides-a-newer-layer.md) | Read, and then shown by a test. Mended. |
| [A change of schema passed a reader that had drawn](../bugs/schema-change-passes-a-reader-that-has-drawn.md) | Known, and shown on real processes. Mended. |
| A commit with a biased latch would wait for itself, if a listed spare page were a biased leaf | Only read. Mended, with no test. |
| On a hub, `ROLLBACK TO` did not forget a reading, so `LOCK` waited in vain | Only read. Mended, with no test. |

## The price of naming `SERIALIZABLE`

The manual of 0.2.0 told payments to name it. Interactive payments of two updates and an insert, 8 clients, one run of 4 s each, on a saturated machine. The new build was a debug one, so only ratios count.

| | rate against naming no level: 10 rows | 10,000 rows | retried for 40001, on 10 rows |
|---|---|---|---|
| 0.2.0 | 1.08 | 1.02 | 0 |
| now | 0.40 | 0.54 | 32% |
| PostgreSQL 15 | 0.92 | 0.83 | 11% |

None of ours hung, or failed within ten tries. To let an `UPDATE` by key go by the latest row would spare them, but would let it store a later commit. So this stays.

## Run against PostgreSQL 15, on three real instances

No wrong answer in: 18 small cases of applications; about 60 directed statements on `WITH`, triggers, domains, handlers, rights, numerics and renamed sequences; 20 seeds of random changes;
4,900 random queries; 250 interleavings; 50 random sessions; 25 seeds of migrations; one seed of racing large work (two instances, 31 rounds).
Of 26,000 calls of functions, only `right(text, -2147483648)` gave another value, as before. 30 changes of a table passed beside 6,490 payments that read it, with no error.

## Only read

Biased latches, dense nodes, kept slots across splits, the write set's rollback, the atomic endings of notes, and the evaluator's shortcuts. No race was found, but none was looked for with a model checker or under stress.
The shortcuts state `CASE`, `LEAST`, `GREATEST`, `NOT` and `IN` a second time, for integers and truths that are not null. Arithmetic and comparisons share their functions.

`LOCK` cannot see a reader whose first read of the table is in an answer that is still on its way from the hub. Its commit now waits for such a reader if that has drawn. No test reaches that window.

## Changed tests

The two of draws under keys are stricter than before. That of a role's portals accepted any error for 400 of them; it now requires 53200. Those of trees and runs only gained checks.
