# The audit of 0.3.0

An independent check of [the promises](../../testing/promises.md), with real processes. No round showed a lost commit, a wrong answer or a crash.
Two faults of migrations were found and are not mended, and some bounds on waits were missed.

All ran from debug builds, on a shared machine of 32 cores at a load of 34 to 112. A round had four instances, and `--clients 4 --thinking 10ms`, which is less than the default.

## The list

P114 to P161 are new. P110 and P111 each named two promises, so those of pipelines are now P112 and P113. The list's last table has what the documents have loosened since 0.2.0. The three that matter most:

- 0.2.0 promised that later releases would roll. This one needs a stop (P74).
- Overload now earns 57P03 with no fault (P70, P66).
- An interactive transaction that names `SERIALIZABLE`, as 0.2.0 advised for payments, now gets 40001 whenever an instance dies (P56).

## What the audit lacked

Only the tabs were pipelined, and nothing showed that a round had made any chain. Now a client on each instance pipelines payments, a round fails if no hub has gone on with a chain,
and payments that are unanswered behind a 57P01 must have had no effect. My first version timed a whole pipeline as one wait, which made stalls look two to four times as long. Each answer now has its own time.

## The rounds

Thirty rounds, 14 on f996af45 and 16 on 2036e5c6, had 129 of the 132 kinds of fault and every trade. They had 4.9 million commits, and at least 339 chains lost their hub.

| rounds | verdict |
|---|---|
| 25 lenient: hubs, heirs and standbys; homes; disks and votes; runs; the archive; trades; large work; cuts; storms | held |
| 1 lenient, changes of disks (seed 12415284818985705538) | Exercised: a move had ended before its failure came. After `add-disk` a vote disk held only 12 MiB, so the aim is at fault, and is unchanged. On six disks with more data, those faults came in time and all held |
| strict, on the hub: kills, pauses, drains, slow and dead disks | held, with every bound |
| strict, on homes (seed 8133652992720350015) | Prompt: drains cost up to 0.38 s, against 0.25 s. It had the first timing of pipelines |
| strict, all trades (seed 17381560822462680908) | Prompt: a kill cost 2.07 s, and drains up to 1.93 s. It had that timing too, but an instance's own row took 0.70 s. Single payments took up to 1.4 s with no fault |
| strict, migrations on homes (seed 17068974075685180128) | Prompt: a drain cost 0.38 s |

Settled, Earned and Spared held in all four strict rounds. A lenient one marked a stall of 6.2 s in `pause-in-migrations`, against 4 s; its record was not kept, so it is not traced.
The drains fit the known issue of saturated machines, but only an idle machine could show that this is all.

## After the last fixes

On fc41b670, with `--clients 3`, lenient, on four shared cores at a load of 90 to 118:

| round | verdict |
|---|---|
| the hub killed, paused and drained; its heir; second deaths; a disk that restarts alone | held. The drain cost 0.29 s |
| disks lost in turn, deaths in flushes, and the archive, beside retirements | held |
| a home killed, paused and drained, beside all trades (seed 1872856326263661807) | Recovers: it waited in vain for a second home, so `kill-hub` and `kill-everything` never came. All else held. The drain cost 0.85 s |

In that one all instances served. Each group that moved was gathered again within a second or so "as its pages keep moving", and the growing rests of docs/homes.md then outlasted the audit's 90 s.
So `make audit` can fail this way. What took the pages was not traced, and the round was not repeated. It also had one more 40P01, for the migration that narrows a key.

## Found, and not mended

Both are in the last of those strict rounds, and are known issues now. The judge allows a migration any wait and 40P01, so they showed only in the record.

- **A migration reached its commit 45 times in 34 s.** It narrowed a serial key beside four writers, who waited a second each time. It ended about when its round moved on to drain the hub.
  The trail has about one "let go of its locks in a deadlock" for each run. My guess: its commit waits for writers who wait for it, the migration gives way, and nothing then keeps them out of the next run.
- **A migration that arrived whole got 40P01** after 4 s. By reading: one that has changed the catalog cannot give up its holds (`yield_holds`), and between it and a writer the higher pid must break the cycle.
  Four other rounds with migrations counted ten more such answers to whole messages, with no record of whose they were.

The same statements beside writers alone showed neither, in 361 migrations, nor on 0.2.0 in 462. So it is not known whether they are new.

## Can it see a bug in chains?

| planted | the audit: one round, five deaths of the hub | the drivers below: four deaths |
|---|---|---|
| `RefusedCallsAreSentAgain` | **missed** | caught, on four connections |
| `ChainsAwaitOneCommit` | **missed** | **missed** |

The audit's pipelines have 24 calls at most and rest in between, so a hub seldom dies within one. The simulator has a test for each bug. That a chain's last commit is durable before it is answered rests on that alone.

## Real drivers

Each connection kept a tab, as the audit's do, and every call also wrote one hot row. The clients were libpq with a `Sync` for each of up to 700 calls; psycopg 3's pipeline mode and `executemany`;
asyncpg's `executemany` and `fetchmany`; and JDBC batches with and without autocommit. Every answer was judged against the order of the entries. pgbench's `\startpipeline` was judged only by its sums.

| on f996af45 | calls booked | breaches |
|---|---|---|
| TLS; the hub killed three times, drained and paused | 887,019 | none |
| six drains of the hub | 690,809 | none |
| kills, drains and a pause; two plain roles, one with a timeout of 15 ms; cancels, terminations, locks and changes of schema | 359,854 | none |

None of 21,505 calls behind a 57P01 had run (P113). In the drains, psycopg and asyncpg reported eight closed connections without any SQLSTATE, where libpq and JDBC gave 57P01.
None had an effect, but such a client must take them for unknown.

## By hand, on f996af45

- **The upgrade,** from the real program of 0.2.0, with every process killed. Before it the new release refused the disks and the old one still started; afterwards the reverse. It took 3.2 s, and the sums agreed.
  An archive then went on in the old backups' directory, and `--to-time latest` gave the same sums.
- **Overload:** 600 connections with pipelines of 400 waited for over 4 s, and the books verified. A quiet role waited 53 ms at most. A `statement_timeout` of 300 ms struck within 327 ms.

## Not run

`loiter`, `hundreds-of-epochs` and `thousands-of-epochs`; `--sync-hosts`; the three scenarios; more than four instances; a release build; an idle machine; S3; power cuts, and so torn pages; separate machines.

## Fresh seeds

On the last change of the server (6b53ceca), the whole stack passed 580 fresh seeds: 300 of every promise, 120 of retention, 120 of locks and draws, and 40 of homes.
