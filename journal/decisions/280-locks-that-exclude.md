# Locks that exclude

## The problem

The row queues were for fairness only, and the check at commit stood behind them. That check compares values, so it says nothing about a row that was locked and not
changed, nor about what a client does outside the database while it believes that it holds a row. With no fault, two holders of a row both committed, two
`SKIP LOCKED` batches of 500 shared 244 rows, and several clients were each told that they had inserted a key. Advisory locks were rows of the root tree that
waiters polled: 720 a second, against PostgreSQL's 40,000.

## What was chosen

One table at the master of each tree, restored from the holders at a roll call. A whole transaction only notes its locks, and its commit looks at them under its latches.

| question | chosen | rejected, and why |
|---|---|---|
| What is a domain? | A tree; and one for all advisory keys. | One for everything: each commit away from the hub would need passes as soon as anybody locked anything. 1,024 advisory domains: all would go to the hub anyway, at the price of 1,024 commits and roll calls. |
| Who owns what a hub takes for another instance's client? | The hub, until it replies. It then hands the locks over, waits for the master's receipt, and the origin accepts them only in the term that it has adopted. | Taking them in the origin's name: the hub then cannot tell which it may release, and a hub that remembers what the origin holds is wrong after a rerun there. |
| When does a hub release its origin's locks? | When the commit is durable. | When it is applied, as the queues did: if the hub then dies, the origin runs the transaction again under locks that another has been given. |
| Weights | Added as a wait begins, along the chain of first blockers, and never taken back. | Exact sums: with several holders they cost a walk over all waiters at each handing on. |
| Who fails in a deadlock? | One that has shown nothing runs again; otherwise the one that closes the cycle. | The youngest: ages from different instances need a clock, and one new wait can close several cycles. |
| Does a bulk change respect others' locks? | It closes a *gate* on each tree, which stops new grants, and compares what is behind it with its patches. | Locking the table: it would wait for every open payment. |
| `SKIP LOCKED` | The scan keeps no reads. Each row is locked, read again, and skipped if it differs. | Keeping the scanned range: every new job failed every worker whose batch was not full. |

None of the rejected options was built; they were rejected by argument.

## Wrong guesses

- **Blame was first added up at the master.** Simulated moves of masters reset it, so sixteen waiters waited 5.9 s in place of 2, and a sleeping holder was not ended within 30 s. The holder's ledger adds it up now.
- **Passes for an advisory key were all granted at once,** which lost the order of those who had long waited. The first 64 who have waited 0.2 s now go in turn. Without that bound a convoy would never end.
- **The budget of 30 s does not protect few payers from a hostile bank.** A role that may only call `settle` held a row for 2 s at a time from four sessions, and 3,100 payments in 10 s became 100.
  It now rests for four times as long as it keeps anybody waiting beyond 0.1 s. The first version slept only for the rest that was due when it began, which changed nothing.
- **A role rested before a hold while it had a row,** so that its rest kept the payments waiting: 754 in 20 s, where the test demands 1,000. It now lets go first.
- **Locks are named after trees, and a load into a small table gives it new ones.** An open inserter's key then excluded nobody. Dropping a tree now waits for all who have locked rows in it.

## `defer_updates`

An interactive plain `UPDATE` now holds its row. An earlier trial had 2,480 transactions a second on one hot row with deferred places, 520 with places taken at once, and 850 for PostgreSQL.
The setting gives a role the deferred form. It is off because two clients can then both be told that they have changed a row.
