# 1310. Every exit checks that its run was summed

**The problem.** A replay is bound to the rows of the statements that were answered by a sum of hashes. In 0.6.0 a run was summed only if its request was
expected to stay open, and a replay was compared only when the loop came to a new step. Independent tests found [five ways around that](../bugs/answered-statements-committed-other-rows.md).

| option | verdict |
|---|---|
| Guess better: also sum beside a savepoint or a `COPY` | It misses a long result, and whatever comes next. |
| Sum every run | One SHA-256 for each row of each payment and each load. It would not give a request that stays open by surprise the rest of what it needs, such as its readers' locks. |
| **Keep the guess, and check it at the two exits** | Chosen. `Work::sums` is the only way to the sums, and notes when a run leaves something out. Such a run is made again before its answers leave. |

The replay is now a function of its own, which ends with the comparison. Rows and notices that leave in the middle of a statement are bound too, as of the last one.

**Order.** The sum ignored order, so that a change has the same hash in bulk as row by row.

| option | verdict |
|---|---|
| Hash a deleted row's values | A bulk delete locks no rows, so any other change of one would fail its replay. |
| Hash them only if the transaction wrote the row | Row by row that is in the write buffer, and in bulk it is not. A replay that becomes a bulk transaction would differ. |
| Chain all statements | A loop over rows in another order would get 40001, although it writes the same. |
| **Phases** | Chosen. A new one begins when a table that has got new rows loses one, and after each setting, notification or definition. Each hash is multiplied by its phase's weight, so a load can be summed by itself. |

A first idea was the weights 1, 3, 5. But then `a b b a` equals `b a a b`, so a weight is the hash of the phase's number.
The ordered sum travels from level 7 on. Until then a replay on another instance than that of the answer is compared without order. Keeping such transactions from the hub instead would have slowed every
application that sets two parameters, for the whole of an upgrade.

**Deferred rows** now count with their table and key. Only their values may be worked out again. A second sum has the whole new rows, and is compared while the transaction has an anchor or a cursor.
It never travels, since such a transaction stays at its origin.

**Cost.** A whole transaction stores one flag for each row. An open one hashes each updated row twice. A request that guessed wrong runs twice, up to the place where its answers first leave. None of this has been timed.
