# What other ledgers showed

**Problem.** Every figure came from one schema. `conclave bench --ledger` now sends the same payments to any schema that
has the same procedure, and checks the same books; [workload/ledgers](../../workload/ledgers) has four. A script for
pgbench would have been less work, but could not have matched the books against what was acknowledged.

Closed loop, skewed traffic on a million accounts, a quiet 32-core machine, one run of 4 s each, books not checked:

| transfers/s | uuid | text | serial | wide |
|---|---|---|---|---|
| before, 8 threads | 99,000 | 93,000 | **7,100** | 40,000 |
| after, 12 threads (with journal 84) | 154,000 | not run | 62,000 | 79,000 |

**A sequence was a convoy** (5653dcc). Its stock sat behind a fair asynchronous lock. Once a refill had made a
queue, every draw waited for a task to be woken, and new ones joined faster than that. My first fix took values
without the lock but left the waiters in line for it: the median fell to 10 ms, and p99 stayed at 1.5 s. Now all who
wait for a refill are woken at once, and a busy sequence takes its next run before the last is used up.

**Appending outran the hints** (166e0d4; reasoned, and not measured alone). Splits reach their parent after 100 ms,
and a hint has room for some forty more than its page. A hint that outgrows its page now has them posted at once.

**Leaves that nobody foresees** (db94973). A serial key is unknown until the transaction runs, so its leaf never
sends one to the hub; only gathering does. But gathering asked for 500 commits a second, and instances that were
fighting over that leaf made none, for two seconds. Moving pages and crowds now count as well.

**What is left.** In *serial* and *wide* every transfer writes the last leaf of a tree, and holds it for its whole
commit. A fifth to a third of the hub's profile is waiting for latches. Taking the contended latch last, after the other leaves'
changes are worked out, is the next thing to try.
