# 901. Locks follow their sole user

## The problem

A ledger that locks an account and then draws an entry's number kept 1 to 9% of the plain ledger's rate if all its clients used one instance, and 52 to 82% if they used four. No page moved.

Tables with one user are cold, so their work runs at that user. But a domain of locks went to its tree's home, which is the hub unless the map says otherwise.
A draw can only be watched where its locks are mastered. So each payment made its locks real, and held the busiest account for several round trips and a write of the log.
The simulator confirms it: with `LocksStayAtHome`, draws go on making their locks real.

## The options

| option | against |
|---|---|
| Send such work to the hub | It would pay for forwarding, and stop when the hub fails, though it shares nothing. |
| Let the hub's verdict that a tree is private name the master | One query through another instance ends that verdict. It says nothing of advisory locks. |
| **Chosen: the master counts who asks, as a sequence's does** | The first second or two are as slow as before, and so is each burst after a lull. |

At its review, once a second, a master hands the domain to the one member that has asked 32 times, if no other has used it 8 times. It goes home as soon as two use it, or nobody does.
A master's own commits ask for nothing, so their notes are counted, up to 32. Otherwise a busy hub would seem idle, and lose its locks to one open transaction's origin.
It is the handover that follows a home, so no answer rests on it. It begins at level 6, since an earlier release would send the domain straight back.

Four instances and their clients ran on 8 cores of a busy machine, with all clients on one. Each figure is **one run** of 2 s after 3 s of warming up, and the books were not checked.
The new program was a debug build, so only the shares can be compared.

| share of the plain ledger's rate | before | after |
|---|---|---|
| 128 single connections | 7% (2,959 a second) | 89% (28,395) |
| 16 pipelines | 1% (2,625) | 54% (83,616) |

Two instances that are both busy on cold rows of one table, and draw under locks, still share one master.

## A purge by listed rows

`DELETE … WHERE (a, b) IN (SELECT … LIMIT n)` scanned the whole table, since only a subquery of one column gave a scan its keys. It took 175 ms for 5,000 rows, and the table's leaves from their home.
Now the subquery's later columns are paired with its first, as those of a written list of rows are.

## Taken back, and brought back

With it, a writer beside a migration got 40P01 in seeds 11 and 167 of 200 (`neither_writers_nor_other_migrations_starve_a_migration_or_fail_it`), so 105251bf took it back, and the early move of sequences with it.

**It had only exposed a fault.** The table's locks and its sequence's now had different masters, so neither saw the cycle. A master picks a victim that can let go unseen, which is the migration.
The survey that finds all other cycles picks by the kind of wait and the pid, and so failed the writer. Several homes, or a session's advisory lock, could do the same, against what the manual says.

A survey's answers cannot get another field. So whoever can let go unseen now does that when two surveys in a row have shown it in a cycle, which is before anybody's 0.8 s are over. It does so once: if the cycle
rests on its session's locks, letting go does not help, and each new wait would start the others' time afresh. One that has given way before is still ranked like any other.

**At first it had to be the same cycle, and seed 218 still failed a writer.** The migration was in four cycles, one with each writer, and a survey shows only one. That one ran through a forwarded writer, whose wait began anew
with each of a rival's changes of schema. So the migration never saw a cycle twice, while a writer at the hub saw its own last 0.9 s. Any two cycles now do. If both were phantoms, that costs one unseen run. Seeds 0 to 999 pass.
