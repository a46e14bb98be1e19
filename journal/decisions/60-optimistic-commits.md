# Transactions check their reads at commit, by value

**Problem.** Only committed changes may enter a shared page, so a transaction cannot mark the rows
that it is working on. Something else must make it serializable, at 100,000 and more a second on one
instance, with a quarter of them on one row.

**Options** (reasoned; the measurements of the chosen one are in the entries on speed).

| | why not |
|---|---|
| Row locks in a cluster-wide table | A round trip for each row, and a table to rebuild in recovery. |
| Hold the page latches while the SQL runs | The busiest row would be held for the whole procedure rather than for the apply, and a statement that misses a page would wait under latches. |
| A local lock for each foreseen key, held while the SQL runs | A fair lock is handed to a task that is not running yet, so each hand-over adds a wake-up to the time that the row is held. |
| **Run on copies; check at commit** | Chosen. A conflict costs one more run, at once, on the same thread. |

**By value, not by page version.** A leaf holds a hundred accounts. With versions alone, *banks*
(ten leaves) would conflict nearly always. The version is kept as a shortcut: if it is unchanged,
nothing is compared. Comparing values is as strict, because all leaves are latched at one instant,
and a transaction whose reads are all true at that instant could have run entirely then.

**Starvation** has two remedies, since it has two victims. A wide reader moves to a snapshot after
its second conflict. A wide or unlucky writer takes a *turn*: younger commits on its leaves wait. A
narrow transaction takes one only after six conflicts, because those who waited for a turn all
conflict when it ends, and would take turns themselves. (Six was too few: see 83.)

**Long values** are rows too: pieces under reserved keys of the same tree. Overflow pages would have
needed their own allocation, recovery, snapshot and check. The price is a key for each 976 bytes, and
that a write must follow a read of the row.

**Row queues** break deadlocks without a graph. Every cycle contains a wait that goes against key
order, so only such waiters give up their place, after a second of standstill. Clients that lock in
order, as the settlement scripts do, are never suspected, however long the queue. The first plan was
to let any waiter that holds another row give up; at 3,000 connections nearly every waiter does.
(Replaced by [67](67-interactive-transactions.md), which finds deadlocks exactly.)

Left as it is: a transaction that arrives whole does not queue. It is serializable all the same, but
can make an interactive one that holds the row fail with 40001, where PostgreSQL would make it wait.
