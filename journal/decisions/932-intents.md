# Intents: a query waits for the row that it will update

## The problem

Code that read a busy account without a lock and then updated it got 40001 in 3,526 of 4,001 tries. Each reader had been shown a value that the first updater then replaced.

## Options

| | why not |
|---|---|
| Lock every read of an open transaction | Reports and lookups would queue behind payments, and stop them. |
| Learn which queries lose, and give them a real `FOR UPDATE` | A client with two connections, as in Spring's `REQUIRES_NEW`, would wait for itself for ever. Updates in the right order could get 40P01 for reads in the wrong one, and `NOWAIT` could fail where PostgreSQL has no lock. A replay on an instance that has learnt otherwise would note other locks. |
| A queue among the learnt queries only | Blind updates and whole payments would still win each time. |
| **A mode of the row's lock on which no answer rests** | chosen |

The reads are validated as ever, so the intent can be dropped at any time: after 0.5 s, in a deadlock, for one who only tries, or with its hub. It is not noted and not handed to the origin, so no message changed.

It is taken after the query has run, for the rows in its read set. So a key, a list and an index need no code each. The price is one replay if the row changes during the wait.

A query is learnt when its transaction diverges after a conflict in a tree in which it had read a row unlocked and then updated that. Each intent that is used earns three credits, and each that is not costs one.

## Result

Sixteen clients read and then update one of 1,000 skewed rows; an idle 32-core machine, three runs. About 15% of the tries failed before, and 1.4 to 2.2% do now (`BEGIN`, a read by key, an update, `COMMIT`).
Commits a second went from 2,720 to 3,214 down to 2,399 to 2,978, since the busiest row's transactions now wait where they used to be dropped. PostgreSQL with a standby, which loses updates here, did 4,702 to 4,962.

A read through a cold index used to stay at its origin, and its update then diverged on the hub: a quarter failed in the simulator. Such a read is now routed by its table too, but that case has not been run again.
