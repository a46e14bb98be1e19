# Checking the promises of 0.2.0

An independent check of the logs on the vote disks, the locks, the sequences and the database's name, against [the list](../../testing/promises.md).
Unless the table says otherwise, runs used a debug build, `--lenient --clients 2 --thinking 20ms` and no history, on a machine at a load of 50 to 100. So **no bound on waits was judged,**
nor were Settled, Earned and Spared, and the data hardly outgrew the caches.

## The new judges can fail

`testing/rivals` has one set of transactions and one judge, for both the simulator and the audit.

| claim | findings on 20d960c, in 15 s with no fault | planted in the simulator | planted in real processes |
|---|---|---|---|
| Rising | 142 | `DrawsAreAlwaysCached` | the same |
| Disjoint | 3 | `CommitsIgnoreLocks`, `NewMasterForgetsLocks` | `AdvisoryLocksAreLocal` |
| InTurn | 34 | `DrawsIgnoreTenures`, `RerunsKeepOldDraws` | `DrawsIgnoreTenures` |
| Named | 59 | | |

Wrong guesses on the way:

- Every holder drew a value, and a draw waits for the lock. So a commit that ignored locks showed as no overlap in 100 seeds. With holders that only lock, it shows in the first.
- Holders lingered for 20 ms, which is less than a failover takes. One in 128 now stays for 0.6 s, and a member is made to die in a roll call.
- The judge ordered the draws of two inserters of one key, as PostgreSQL would. Conclave does not if the first rolls back, and the claim speaks of commits, so that is no longer judged.
- Workers removed their jobs by `= ANY (ARRAY(SELECT …))`, which scans the whole table. One took 6.6 s. They now use `IN`, which goes by the key.

## What was run

| code | faults | verdict |
|---|---|---|
| c481a175 | `old-disk-without-two`, `-without-mirror`, `-restarts-alone`, `slow-disk`, `kill-ahead-of-vote-disk`, `kill-hub`, `blank-disk`, `old-disk`, `corrupt-blocks` | held¹ |
| | with every trade: `kill-hub`, `pause-hub`, `isolate-one`, `rolling-restart`, `kill-everything` | held¹ |
| | both faults of a machine; both of a failure group, and `old-disk-without-two`; the three of a lone copy, and `rot-before-resync` | held |
| | the six storms; the ten changes of disks; on the hub, ten faults of the hub, its standby and held rows | held |
| | `old-vote-majority` | **1** |
| 7651eb9d | the eleven faults of the short form | **2** |
| | `kill-while-flushing`, `pause-reading-runs`, `kill-while-sealing`, `full-log`, `full-disks`; `upgrade-back-and-finalize`; five storms on the hub | held |
| | `add-disk` and `drain-hub`, judged strictly | the drain stalled for 0.53 s, against 0.25 |
| dcef6757 | `old-vote-majority` twice; the eleven of the short form; ten faults of vote disks and cold starts | held |
| | `kill-in-migrations`, beside the back office | **3** |
| a914cf93 | with every trade: two storms, `kill-hub`, `old-disk-without-two`, `pause-hub`, `drain-hub` | held |
| | `kill-in-migrations` beside the back office; `kill-lock-holders`, `old-vote-majority`; the short form's test, at its own load | held |

¹ But for Exercised: the audit's own client took 3D000 for a lost connection.

## What was found

1. **With three vote disks, one behind and one returned old, the cluster never started again,** although every disk was there. 73882cde mends it.
2. **A change of schema was seen in part:** the new function beside the old table, on two instances. After another, its table's readers waited 9 s and got 57P03.
   Both changes were interactive, and began just before another session's `LOCK` ended. That is the condition of the bug that af74b8bf mends. It did not come again.
3. **A whole migration got no answer for 94 s,** and committed when the load stopped. It dropped a serial column, inserted a row and added the column again, beside writers
   and large jobs. No data was wrong. **It has not been traced.** One later round passed, which does not show that it is mended.

Not run: the faults of lanes, slow links and late heartbeats; `pause-in-migrations` and those in large work; those of age and of clocks; most of those of backups; a second build for upgrades.
