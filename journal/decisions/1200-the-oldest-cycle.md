# 1200. A deadlock beside a restless waiter

**The problem.** A cycle that no master sees counts only once the surveys have shown the very same waits for 0.8 s. Each survey showed the shortest cycle.
If that went through a session that timed out and tried again, no cycle ever lasted, although a true deadlock lay beside it. It had been seen only with a planted bug.
A test with three sessions and advisory locks shows it on the unchanged code.

| option | verdict |
|---|---|
| Count any true cycle, whichever it is | No. Members answer at different moments, so a row of cycles that never were would fail a transaction. |
| Search first among the waits of the last survey | Not enough: a waiter with a timeout of 0.7 s is in two surveys in a row, and still gone before 0.8 s. The test has that case. |
| Keep the suspected cycle while it stands | It can pick the restless one again each time. |
| **Search in the order of the waits' ages** | Chosen. The search finds the cycle whose youngest wait is oldest, and never looks past that age. So a lasting cycle is found alike in every survey. |

The age is counted by each instance, in its own surveys, and is in no message. What counts as a deadlock has not changed.

**Left.** A cycle that rests on a lock which a hub has failed to release counts after 30 s, and is looked for only if there is no other. A restless waiter can still hide that.
