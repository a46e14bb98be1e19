# The audit

Written from the promises alone, by someone who had written none of the system. Every figure here is
from a 32-core machine that other work kept at a load of 45 to 140.

## The problem

The simulator cannot find races between threads, and its checkers were written by the authors of what
they check. The customer's failures appear only under load. So: real processes, real clients, and a
judge that knows nothing but what those clients saw.

## Choices (reasoned, not measured)

- **One checker for most claims.** Phantoms, write skew, long values, indexes and schema changes could
  each have had a workload and a checker. Instead a list is stored in four ways (a row, a row larger
  than a page, a key range, an index range), and a change of schema appends to a list in the same
  transaction. One dependency graph with real-time edges then judges them all, and their mixtures.
- **Our own graph, not Elle or the `adya` crate.** The final state gives each list's order outright,
  which leaves 200 lines on `petgraph`. We also wanted to judge the answers given to transactions that
  never commit, and to give an unknown outcome a deadline, so that a commit back from the dead is a cycle.
- **Clients never fail over.** The interesting answers come from the instance that others have left.
- **Stalls are measured per payment,** retried until it is answered. The gap in the total rate hides a
  stall of some rows, and a quick 57P03 hides it from latency.

## Can it fail?

| planted bug | first faults that showed it | what the judge said |
|---|---|---|
| `NoMembershipCheckOnReads` | isolate-one | 37 stale reads; 23 answers from the losing side |
| `ConfirmWithoutAsking` | isolations, pauses and splits | 63 stale reads; 58 such answers |
| `AcknowledgeBeforeDurable` | mute | 7 acknowledged writes gone |
| `SkipFence` | split | 1 acknowledged write gone, in 78,000 commits |
| `CutLogEarly` | kills | pages unreadable; the cluster did not start again |
| `ShipBeforeRedo` | **missed** by five kills and cuts | |

The miss was the audit's fault. On one machine, what a killed process has sent still arrives, so `kill -9`
hardly ever loses a write in flight. `kill-with-redo-unwritten` (10c104b) first stops the victim's
writes and lets it talk to its peers. That showed `ShipBeforeRedo` in two goes (half a transaction,
and a row that was read and then lost), and `AcknowledgeBeforeDurable` 22 times in one.
`NoQuarantine` is caught by scenario 2. The other planted bugs were not tried here.

PostgreSQL 15 is a second witness (`observe --url`, 10 s each). At READ COMMITTED the judge found 50 cycles,
293 phantoms and 26 reports that did not add up. At SERIALIZABLE it found nothing.

## What it found

No wrong answer and no lost commit. It found four ways to make clients wait:

1. **A woken instance never answered** clients whose work it had forwarded: 4 requests, in the very
   first run. The task that fails them on eviction was cancelled with its scope before it ran. Row
   queues and the pool of spare pages had the same gap (e8ea995). Clean-up that sessions depend on now
   runs when the task is dropped.
2. **A lookup spun for 10 s on an idle cluster,** after a 2,000-row insert. Setting up the audit's tables
   took 71 s. The leaf was fetched, and then looked for through a hint that had overflowed (f5e97e6).
3. **Nothing bounded a wait for the log or the vote disks.** With a vote majority paused for 14 s, answers
   took 14 s (d3dbfdc). My guess that this was all was wrong: 29 forwarded requests still took 14 s,
   because the origin tried again what the hub had given up after 10 (bc8c448). Now 10.1 to 11.6 s.
4. **Changes of schema cut the payment rate to a third.** Scenarios 2 and 3 settled 1,100 to 1,300 of 5,000
   a second, and I first blamed the busy machine. But the bench alone kept up, and twelve `CREATE TABLE`s
   in 6 s were enough for a p50 of 2.6 s, with the hub 27% busy. The hub declined all work planned for
   the old schema, and the origins then pulled its pages away. They now plan again and resend: 4,995
   a second beside the audit, against 1,721, with p99 101 ms against 12 s.

Later, two requests at an instance that had most likely been paused hung for 16 s, until the next fault killed it. The
simulator had meanwhile found and fixed such a hang (1ea62c5, 357a93b), and twelve more pauses showed
none. That it was the same one is a guess.

Two failures were the audit's own. `kill-disk-during-recovery` waited for payments from the instance that
it had killed, and now waits for the survivors. `kill-while-sealing` waited at a step where only a test
build can stop, and then died without a verdict, as a release build aborts on a panic. `make audit` now
builds with neither fault.

Scenario 3's bystander, a row that one instance alone touches, waited 2.2 s and 8.3 s while the schema was
changing too, and 0.9 s without. Every transaction reads the catalog, which each change recalls, so I take
it that the row was no bystander then. `--steady-schema` leaves the schema alone ([why not always](91-changed-fault-tests.md)).

## An independent review of replaced fault tests

- **Redo: "sealing drops blocks beyond a hole"** left the probes that the random test must reach, for the
  directed `blocks_beyond_a_torn_write_never_come_back` (fa782b2). It is stricter. None of the random
  test's 60 seeds reaches that path. Three mistakes put there by hand (accept an earlier life's block,
  end the log beyond the hole, call any hole damage) all pass the random test and all fail the directed
  one. Neither tests a hole together with a death during sealing.
- **Membership: late heartbeats** go through a true delay line, and the test asserts that they were 5 s late.
  **The paused writer** need only be counted by some disk, but every disk is now asked directly, and the
  block is read back. Both are as strict as the claims. **The unfinished format** tests all that its name says;
  the version before it was never committed.
- **The model check** lost its two-epoch bound from the everyday tests, and nothing ran it any more.
  `make model` now does, and passed after 0aacc18 (6 minutes). Taking only disk 1 as the victim is sound, as all its disks form one mirror set.
