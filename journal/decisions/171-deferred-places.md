# Clients that lock in order are not asked to try again

**Problem.** A plain `UPDATE`, and any transaction that arrived whole, took no place in a row's queue
([67](67-interactive-transactions.md)). So it changed rows under those who had locked them, and they got 40001. In
`settle-locks.pgbench`, which mixes four ordered ways of locking, over a quarter of all transactions failed.

**Options.**

- *Every change queues at once,* as in PostgreSQL. Then `CALL settle` pays for a queue, and a hot row is held over round trips by
  clients who never look at it. Not built.
- **The place is deferred** (80f7623). A change only notes its row. The places are taken, in the order of the changes, when the
  transaction is about to show something, or when its commit finds under the latches that another holder has been shown one of them.
  A commit that holds a row makes no other commit wait, so no convoy outlives its cause.

A whole transaction overtakes a holder that is idle for 0.2 s, since one forgotten session must not stop the payments.

**Wrong guesses.**

- That only the hub need ask. On a table too cool to be forwarded, whole transactions ran at their origins and overtook. The hub
  now tells all members which trees are being locked, and commits on those ask it. The very first lock on a tree can still be missed.
- That a whole transaction should simply give up after 0.2 s. It then also overtook holders who were waiting their turn.

*banks*, real processes on a very busy machine, 4 instances, one run each. The books verified.

| connections | before: a second, failed | giving up after 0.2 s |
|---|---|---|
| 64 | 3,428, about 28% | 2,379, 0.04% |
| 1,000 | 3,478, about 27% | 2,150, 0.17% |

Overtaking only the idle (5afb651), on a quiet machine with 8 instances and 1,000 connections: 2,753 a second, of which 0.1% failed
(52 in 20 s, one run). That is at the limit of one in a thousand, not under it. What causes those is not known; the limit of 3 s on
a commit's wait is the first suspect.

The rate falls, because the contended transactions now wait where they used to fail and be dropped.

## The rate is still under half of PostgreSQL's

`settle-interactive.pgbench` on *banks*, a quiet 32-core machine, one run of 5 s each:

| | on the disk | in memory | one client, in memory |
|---|---|---|---|
| Conclave, 32 to 480 connections | 1,294 to 1,431 | 1,781 | 675 |
| PostgreSQL 15, 16 to 64 | 2,596 to 3,127 | 4,626 | 1,019 |

So it is not the log. Nor is it convoys: in a model of the queues, 3,000 clients settle a little more than 64. A statement takes
0.37 ms, of which 0.2 is the way to the hub and back: two more sleeping threads to wake than PostgreSQL has. Transactions now share
their proofs of membership, and any holder of a row hurries the log, but both are small. What is left to try is polling
instead of sleeping while a hot row is held, which tokio's shared driver does not allow for; the rest was refused in 67, and still is.

```sh
SCRIPTS=settle-locks CONNECTIONS="64 1000" scripts/interactive.sh conclave banks
CONNECTIONS="16 64" scripts/interactive.sh postgres banks
```
