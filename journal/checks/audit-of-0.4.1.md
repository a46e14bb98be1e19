# The audit of 0.4.1

An independent check of [the promises](../../testing/promises.md), with real processes. Its 44 rounds had 6.8 million commits, and 140 of the 142 kinds of fault. None showed a lost commit, a wrong answer or a crash.
**One large statement got no answer for 180 s, and that is not traced. Only 29 kinds of fault ran on the last code.** The checker wrote one change of the server, the mend of migrations below.

The rounds ran from debug builds, on a shared machine of 32 cores at a load of 68 to 295. Each had four instances and `--clients 2`, with `--thinking` of 20 to 100 ms: far less than the default, but for some rushes of pipelines.
**All were lenient, so no bound on waits was judged,** nor Settled, Earned or Spared. All had pipelines, locks and serial keys. Most also had the feed, retention, listeners and routines that commit. Seven began with 400,000 payments, beside caches of 16 or 32 MiB.

## What ran where

| the server | rounds | faults |
|---|---|---|
| 4a9e70c2, the last | 7 | 29 kinds: both openings of a site; a switchover and an archive; lost machines; vote disks that die, pause, lag or are replaced; pauses and cuts on ranges; the hub's death, also in chains and in a drain |
| c8d744e3, five fixes earlier | 12 | 86 kinds, on all four placements: sites, standbys, storms, old and blank disks, flushes, full logs and disks, slow links, backups, migrations, `--sync-hosts`; one round with all trades; a roll from the real 0.4.0, back, and forward again |
| 8be34400 | 3 | failure groups, a standby behind flushes side by side, large work, and that roll |
| 235655c9, with the mend of migrations | 10 | 36 kinds |
| 2f397c7a, with its first half | 9 | about 40 kinds |
| 1b5e04a4, which is 0.4.0 | 3 | 37 kinds |

The first two rows have 105 kinds between them. Those that ran only earlier are of lanes and late heartbeats, failure groups, lone copies, rot and the scrub, paused disks, large work, removed instances, disks lost in turn, an old majority of votes, loitering and hundreds of epochs.

**The scenarios** ran on the release build of c606aecd, with 500 payments a second, 50,000 accounts and 3,000 connections.

| scenario | verdict |
|---|---|
| 1 | **Not passed:** in 90 s the disks did 12,900 I/Os a second, where 40,000 are demanded. Nobody was evicted, and the books verified. |
| 2 | **Not passed:** it took 143 s, and so outlasted its 60 s of load. None of 6,959 writes went astray, and the books verified. Four interactive changes of schema waited up to 15 s. |
| 3 | Passed. The hub had 91% of the locks and 2.4 GB of redo; payments stalled for 2.1 s; the disks refused its 30 late writes. At first it could not start, since its disks had no room for every log. |

## Breaches

| promise | what happened | now |
|---|---|---|
| Answered | With all trades, on c8d744e3 at a load of up to 295, `WITH gone AS (DELETE …) INSERT …` got no answer for 180 s. It otherwise took 2.4 s at most, and nobody else used its tables. Other instances failed meanwhile, and others changed the schema all the time. | A known issue. Its instance logged no warning. My guess is that it kept losing to those changes. |
| P56 | Migrations of serial columns starved, or got 40P01. Earlier audits had seen it. | [Mended](../bugs/migrations-of-serial-columns-starved.md). |
| P30 to P32, P39 | Drains cost up to 1.1 s, a kill 2.4 s, a split 4.3 s, and a backup 1.6 s. Three requests got 57P03 after 10.4 s, of which 1.8 s had passed before the fault. | In that last round many requests took 1 to 2 s with no fault. Only an idle machine could show that saturation is all of it. |

A whole archiving job also got 40001 after 48 s, beside other trades. P59 allows that. By reading, a draft that has given up its holds takes them again one by one, and each of those runs counts among its eight.

Nine more rounds failed through faults of the audit itself.

| rounds | cause | now |
|---|---|---|
| 3 | On ranges, no homes flushed a table side by side. | The audit raises the load until they do. `follow-through-failures` then passed that claim in all three of its rounds. **It is still chance:** one of these three came after the last change. |
| 1 | The load was too light to spill before-images. | The load is raised there too. It held. |
| 1 | The job above took so long that a trap was never reached. | It held without the other trades, which is a lighter round. |
| 3 | The new `open-cut-off-site` read through a lost instance, and then twice forbade commits whose outcome was unknown and that only the cut-off site had. | The copy is judged as a history of its own. It held three times. The first change of that judge had a second reader. |
| 1 | A client of the feed met a switchover, for the first time. Its 25006 and its lost slot are as documented. | Both are excused, the first only while the cluster may be a standby. It held. |

## What the audit can now see

It has listeners (Heard), routines that commit (Parts), `sites open` (Opened, Backup), a hub that dies within chains, and the order in time of the feed and of a standby.

| planted | verdict |
|---|---|
| `ListenerSkipsBacklog`, `RoutineIsRefusedAfterCommit`, `OpenedSiteKeepsLineage` | each caught in its first round |
| `ChainsAwaitOneCommit`, `RefusedCallsAreSentAgain`, which the audit of 0.3.0 missed | each caught in its first round, and again by its test |
| `StreamIgnoresPositions` | caught, also by the order in time |
| `StreamIgnoresTimes` | **missed,** in one round. It rests on the simulator. |
| the stale read, the early acknowledgement and the six of the back office | caught by their tests, between 8be34400 and 4a9e70c2 |
| the four of payments and backups | **not finished,** for lack of processors |

## Changed tests, read a second time

These verdicts are by reading the changes from 1b5e04a4 to c8d744e3.

| test | verdict |
|---|---|
| the audit's tabs | As strict again. 25006 is excused only for calls that overlap the time as a standby. |
| the archives' simulations | Nearly. Limits are lifted only if a gauge finds them too low. It counts the server's own delay, so a slower server would be excused too. |
| `scenario_without_mirror` | As strict once the rings have lapped. **On young rings it is still less strict than in 0.3.0.** |
| `large_work/space.rs` | **Still less strict than in 0.3.0.** The old demand is a known issue. The test that passes has half the lag, and no injected whims. |
| two of `archive_rules.rs` | As strict. One keeps its assertions, and the other gains the one that now catches its bug. |
| `Standby::verify` | As strict. It waits for the collector's verdict, and a break still needs a cause. |
| `lose_each_site_in_turn`, `files.py` | Stricter. |
| `votes_and_copies_stay_in_their_site_…` | Stricter about copies. That other merges go on has moved to `second_copies.rs`. |
| `histories.rs`, `failovers.rs`, `security.rs` | Only moved into functions. |
| `fuzz_greetings`, changed in 3c70a2d1 | As strict. Its oracle had forgotten the level before, and is still exact. |
| the pace of merges | New constants. It is no fault test. |

## Not run

`thousands-of-epochs`; `upgrade-back-and-finalize`, which `make test` has; the largest cluster; strict rounds; the default load, but under planted bugs; S3; power cuts; separate machines.
