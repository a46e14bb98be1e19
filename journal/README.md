# The journal

`decisions/` has one entry for each key decision: the problem, the options and their numbers, and the wrong guesses.
`bugs/` has one for each bug that was mended, and `checks/` the reviews, audits and measurements.

## Glossary

Entries stay as they were written, and many use words that the code has since given up.

| in older entries | now |
|---|---|
| busy, quiet (rows, leaves, transactions) | hot, cold |
| understudy, principal | warm spare, primary |
| shadow (of a page), study, cue | standby copy, `Replica`, `LogStatus` |
| detour, siding | hedged write, hedge log (its file is still `db/sidings-N`) |
| director, share | lock master, partition |
| census | of locks: lock reconfiguration; of hot rows: `HeatMap`; of extents: `Distribution` |
| log position | LSN (`Lsn`) |
| hints, a hint | the inner-node cache, a cached node |
| keeper | of a page: `Interest`; of the logs: `Registrar`; of old rows: `BeforeImageWriter`; of a row's queue: master |
| ticket | at a disk: `GatePass`; of a mirrored write: `TrackedWrite`; in the lobby: `Permit`; of a borrower: `OpenLoan`; of forwarded work: `RequestId` |
| gather | a checkpoint's pages: coalesce; a log's blocks or a client's messages: batch; a status: collect; at a cold start: `founding_wait`. It is kept only for sending work to the hub |
| happen | validate and apply |
| seat | of a vote disk: vote slot; of a node: `MemberInfo`; in the lobby or of a worker: permit |
| lane | of a network: path; of conflicting transactions: serial queue. A stripe and a sweep still have lanes |
| standby, of a home; its legacy | warm spare; `Inheritance` |
| draft, large work; patch | bulk transaction; ingested run |
| hold; bar; turn | table lock; exclusive lock; priority |
| door; bequest; remains; mend | throttle; handover; expired rows; repair |
| `Admission` | `WriteThrottle`, `GatePass`, `LoginDefaults`, `LockVerdict` |
| errand; guest, visit | forwarded transaction; remote session |
| old rows | before-images |
| foresee, footprint | predict, access set |
| long value | overflow value |
| lease, lessor, tenant | removed; see [113](decisions/113-removing-leases.md) |
| `pages::Instance` | split; see [114](decisions/114-splitting-the-page-layer.md) |

## Foundations

- [01. What production clusters do, and what Conclave takes from them](decisions/01-prior-art.md)
- [02. How an instance uses its cores](decisions/02-runtime.md)
- [03. The simulator](decisions/03-simulator.md)
- [04. Messages between instances](decisions/04-mesh.md)

## Disks, processes and operations

- [10. The disk server: what it promises, and where the queue lives](decisions/10-disk-server.md)
- [11. Reaching the device: io_uring or threads](decisions/11-disk-io-engine.md)
- [12. Connections, local processes and the testbed](decisions/12-connections-and-processes.md)
- [13. Where a request's time goes](decisions/13-where-the-time-goes.md)
- [14. Metrics, formats, and following our own guide](decisions/14-deploying.md)

## Membership

- [20. Deciding an epoch when vote disks can forget](decisions/20-deciding-epochs.md)
- [21. Settling an epoch, and recognising an old disk](decisions/21-settling-and-stamps.md)
- [22. When to evict, and whom](decisions/22-when-to-evict.md)
- [23. Confirming membership for every read](decisions/23-confirming-membership.md)
- [24. Moving a vote](decisions/24-moving-a-vote.md)
- [25. Draining: off duty first, then the pages, then the door](decisions/25-draining.md)
- [26. Answering a blocked request in time](decisions/26-answering-in-time.md)

## The storage manager

- [30. Extent maps are stripes, so all metadata is small](decisions/30-extent-maps-and-the-metadata-log.md)
- [31. Resync: dirty maps in memory, and copies that take no lock](decisions/31-resync.md)
- [32. Plain files take turns; database files do not](decisions/32-plain-files-and-quarantine.md)
- [33. Damage that looked sound](decisions/33-damage-that-looked-sound.md)
- [34. Moving data while it is written](decisions/34-moving-data.md)
- [35. An independent review of disk, cluster, storage and redo](decisions/35-review-of-the-lower-layers.md)
- [36. One disk more or fewer, when disks come in pairs](decisions/36-one-disk-more-or-fewer.md)

## Redo, locks and recovery

- [40. Redo: rings, and finding the end of a dead log](decisions/40-redo-rings.md)
- [41. Group commit: when to write](decisions/41-group-commit.md)
- [42. A third copy of the logs](decisions/42-a-third-copy-of-the-logs.md)
- [43. Writing round a slow disk](decisions/43-sidings.md)
- [44. Global locks: one owner, one operation at a time, and a census for whatever is in doubt](decisions/44-global-locks.md)
- [45. Keeping pages for a transaction: ages, patience and cohorts](decisions/45-claims.md)
- [46. Checkpoints: rounds that close, and neighbours gathered from their owners](decisions/46-checkpoints.md)
- [47. Recovery: share the reading, open the pages at once, rebuild on demand](decisions/47-recovery.md)
- [114. Giving the page layer's state owners](decisions/114-splitting-the-page-layer.md)
- [48. The scrub, a faster check, and fewer full resyncs](decisions/48-the-scrub.md)
- [49. The hub's understudy](decisions/49-the-understudy.md)

## Backups, large data and trees

- [50. Backup: a fuzzy copy, all the redo, and one instant](decisions/50-backup.md)
- [51. Long reports: spilling old rows into trees](decisions/51-spilling-old-rows.md)
- [52. Leasing quiet leaves to the hub](decisions/52-leasing-quiet-leaves.md)
- [113. Removing leases](decisions/113-removing-leases.md)
- [117. One rule for where a transaction runs](decisions/117-one-rule-for-placement.md)
- [137. One catalog for each instance](decisions/137-one-catalog-for-each-instance.md)
- [138. 138. A catalog for tools](decisions/138-a-catalog-for-tools.md)
- [53. Loading in parallel](decisions/53-loading-in-parallel.md)
- [150. Immutable runs under a delta that is flushed in place](decisions/150-runs-under-a-delta.md)
- [148. What a run is made of, and who gets the memory](decisions/148-the-format-and-memory-of-runs.md)
- [149. Flushing without holding up payments](decisions/149-flushes-beside-payments.md)
- [55. Finding a leaf without locking the way to it](decisions/55-finding-leaves.md)
- [56. Page layout, splits and their redo](decisions/56-page-layout-and-splits.md)
- [57. Free pages: the page is the truth, the lists are hints](decisions/57-free-pages.md)

## Transactions, and real machines

- [60. Transactions check their reads at commit, by value](decisions/60-optimistic-commits.md)
- [61. Snapshots keep old rows in memory, on the instance that replaced them](decisions/61-snapshots.md)
- [62. Finding busy rows, and what goes to the hub](decisions/62-finding-busy-rows.md)
- [63. Learning the outcome of forwarded work](decisions/63-outcomes-of-forwarded-work.md)
- [64. What real machines showed](decisions/64-real-machines.md)
- [67. Interactive transactions on busy rows](decisions/67-interactive-transactions.md)
- [68. Ten times the caches](decisions/68-ten-times-the-caches.md)
- [69. Scenario 1 on real machines](decisions/69-saturation-on-real-machines.md)
- [171. Clients that lock in order are not asked to try again](decisions/171-deferred-places.md)

## SQL

- [70. A parser of our own, and lifting literals](decisions/70-parser.md)
- [71. Values, decimals and their encodings](decisions/71-values.md)
- [72. Our own loop for the client protocol](decisions/72-wire.md)
- [73. A transaction is a script, and its answers are one stream](decisions/73-one-loop-for-three-forms.md)
- [74. One flat frame, and expressions that never wait](decisions/74-frames-and-tasks.md)
- [75. One version row, and holds in the catalog](decisions/75-schema-changes-and-bulk-loads.md)
- [77. What the SQL layer costs, and what testing it found](decisions/77-what-sql-costs.md)
- [78. Attacking SQL from outside](decisions/78-attacking-sql.md)
- [79. Comparing with PostgreSQL](decisions/79-comparing-with-postgresql.md)
- [100. What survives a replay](decisions/100-what-survives-a-replay.md)
- [101. Answers that differed from PostgreSQL's](decisions/101-answers-that-differed.md)
- [151. Attacking the runs](decisions/151-attacking-the-runs.md)
- [161. A batch of inserts goes to the hub](decisions/161-batches-go-to-the-hub.md)
- [162. Large work is drafted on a snapshot](decisions/162-large-work-on-a-snapshot.md)
- [105. DataFusion for reports?](decisions/105-datafusion.md)
- [106. Long queries: planned twice, and run on several threads](decisions/106-long-queries.md)
- [107. Spilling](decisions/107-spilling.md)
- [250. What large work still cost the payments](decisions/250-large-work-beside-payments.md)
- [251. Reading tables that nobody writes](decisions/251-reading-quiet-tables.md)
- [108. Splitting the executor](decisions/108-splitting-the-executor.md)

## Speed

- [80. The baseline: commit b52e9f8](decisions/80-baseline.md)
- [81. A load generator that shares the machine](decisions/81-the-bench.md)
- [82. What the hub spends on a transfer](decisions/82-the-hub.md)
- [83. More threads on the hub, and the collapse that they found](decisions/83-threads-and-turns.md)
- [84. Why busy rows halved above eight threads](decisions/84-latch-convoys.md)
- [85. What other ledgers showed](decisions/85-other-ledgers.md)
- [86. The first second of a fresh ledger](decisions/86-a-sudden-start.md)
- [87. What helps between machines can hurt on one](decisions/87-sharing-one-machine.md)
- [170. What the hub spends, again](decisions/170-a-stack-of-freed-blocks.md)
- [129. One scorecard](decisions/129-the-scorecard.md)
- [130. The standby, hedged writes and remote sessions, each on and off](decisions/130-three-mechanisms-on-and-off.md)
- [131. Stalls with no fault](decisions/131-stalls-with-no-fault.md)
- [220. Waking fewer threads](decisions/220-waking-fewer-threads.md)
- [221. Why the full mix cost more](decisions/221-why-the-full-mix-cost-more.md)
- [222. The ceiling of one machine](decisions/222-the-ceiling-of-one-machine.md)
- [223. The whole scorecard](decisions/223-the-whole-scorecard.md)

## Testing and review

- [90. The audit](decisions/90-the-audit.md)
- [91. Fault tests that were changed](decisions/91-changed-fault-tests.md)
- [92. Hostile clients](decisions/92-hostile-clients.md)
- [94. The second audit](decisions/94-the-second-audit.md)
- [210. The third audit](decisions/210-the-third-audit.md)
- [211. What earlier audits showed](decisions/211-what-earlier-audits-showed.md)
- [95. The whole stack in the simulator](decisions/95-the-whole-stack-in-the-simulator.md)
- [97. Attacking leases, the understudy and work on the hub](decisions/97-attacking-the-hub.md)
- [98. An independent review of the lower layers](decisions/98-a-review-of-the-lower-layers.md)
- [145. Three seeds that were left failing](decisions/145-three-seeds.md)
- [146. Why `check` once ran for six minutes](decisions/146-the-slow-check.md)
- [147. Emptying full disks](decisions/147-emptying-full-disks.md)
- [169. A block that could be read, and was not durable](decisions/169-readable-but-not-durable.md)
- [121. Serving while a fault lasts, and under any load](decisions/121-serving-while-a-fault-lasts.md)
- [122. An instance that is slow rather than dead](decisions/122-slow-rather-than-dead.md)
- [123. A disk that was away while an instance died](decisions/123-a-disk-that-missed-a-death.md)
- [124. The next hub, and instances that join together](decisions/124-a-second-standby.md)
- [240. The scenarios on separate machines](decisions/240-scenarios-by-timetable.md)
- [241. A silent hub goes early](decisions/241-a-silent-hub.md)
- [242. Holding a hot row](decisions/242-holding-a-hot-row.md)
- [243. 08007 without a fault](decisions/243-unknown-without-a-fault.md)
- [244. An advisory lock and its fence](decisions/244-a-lock-and-its-fence.md)
- [245. A checkpoint that never ended](decisions/245-a-checkpoint-that-never-ended.md)
- [155. Backups that share their files](decisions/155-backups-that-share-their-files.md)
- [156. Headroom for deletes](decisions/156-headroom-for-deletes.md)
- [157. Checking runs, old disks, and two failing seeds](decisions/157-checking-runs-and-two-failures.md)
- [158. Secrets that change, and encrypted backups](decisions/158-secrets-that-change.md)
- [159. Moves that queued behind runs](decisions/159-moves-behind-runs.md)
- [177. A backlog is taken back from the runs](decisions/177-retrieving-a-backlog.md)
- [178. Runs under other tables, and on one machine](decisions/178-runs-under-other-tables.md)
- [230. Where the memory went](decisions/230-where-the-memory-went.md)
- [231. Filters for 2.4 billion transfers in 1 GiB](decisions/231-filters-that-do-not-fit.md)
- [232. Wide rows, random keys and cold rows](decisions/232-wide-rows-and-random-keys.md)
- [233. What the runs made needless](decisions/233-what-runs-made-needless.md)
- [234. Incremental backups of 3.4 GiB](decisions/234-backups-of-gigabytes.md)
- [183. What 9,000 seeds found once there were runs](decisions/183-a-sweep-with-runs.md)
- [190. Two instances that followed the wrong hub](decisions/190-two-hubs.md)
- [192. Files are loaded among old rows, and beside each other](decisions/192-loading-among-old-rows.md)
- [193. 800 million transfers on separate machines](decisions/193-eight-hundred-million.md)
- [194. The figures of earlier versions](decisions/194-figures-of-earlier-versions.md)
- [200. A draft insists on its snapshot](decisions/200-a-draft-that-insists.md)
- [201. Work that can wait stops before the space that a write needs](decisions/201-space-that-nobody-is-waiting-for.md)
- [202. A repair that missed a run, admissions that flapped, and losses by chance](decisions/202-rare-seeds.md)
- [203. What the next 20,000 seeds found](decisions/203-a-tombstone-that-was-a-row.md)
- [260. Temporary tables, domains and generated columns](decisions/260-temporary-tables-and-domains.md)
- [261. What other people's SQL found](decisions/261-what-others-sql-found.md)

## Decisions of 0.2.0

- [270. `sql` becomes `plan`, `execute` and `session`](decisions/270-three-crates-of-sql.md)
- [271. A schema version for each table](decisions/271-a-version-for-each-table.md)
- [272. `Work` by lifetime, `Executor` by job](decisions/272-work-stop-and-executor.md)
- [Locks that exclude](decisions/280-locks-that-exclude.md)
- [READ COMMITTED](decisions/281-read-committed.md)
- [REPEATABLE READ keeps to its first query](decisions/282-repeatable-read.md)
- [One layer of masters for locks and sequences](decisions/290-masters.md)
- [Sequences count at a master](decisions/291-sequences-at-a-master.md)
- [LOCK takes a lock, and then a hold](decisions/292-table-locks.md)
- [Logs on a quorum of the vote disks](decisions/300-logs-on-a-quorum.md)
- [Log blocks that are packed, and that may tear](decisions/301-packed-and-torn-log-blocks.md)
- [The metadata, marks and checksums on the vote disks](decisions/310-metadata-and-marks-on-the-vote-disks.md)
- [Sectors that tear](decisions/311-sectors-that-tear.md)
- [New extents go to whole pairs](decisions/312-new-extents-go-to-whole-pairs.md)
- [Seats in the epoch record](decisions/320-seats-in-the-epoch-record.md)
- [Levels, and the way back](decisions/321-levels.md)
- [Blank votes, and what an operator gives up](decisions/322-blank-votes-and-giving-up.md)
- [What a layout can lose](decisions/323-what-a-layout-can-lose.md)
- [Clients that vanish](decisions/324-vanished-clients.md)
- [A commit is a value](decisions/330-a-commit-is-a-value.md)
- [The row is the page's redo](decisions/331-the-row-is-the-redo.md)
- [Positions that order every conflict](decisions/332-positions.md)
- [Tree numbers, ages, and room in manifests](decisions/333-tree-numbers-and-ages.md)
- [Upgrading the disks of 20d960c in place](decisions/340-upgrading-in-place.md)
- [Converting old backups, and calling none good that cannot be served](decisions/341-converting-old-backups.md)
- [350. The database's name, and an empty `postgres`](decisions/350-the-databases-name.md)
- [What serial keys cost](decisions/293-what-serial-keys-cost.md)
- [Four differences from PostgreSQL that were silent](decisions/360-four-silent-differences.md)
- [Pipelines as chains, and the short way for a call](decisions/361-chains.md)
- [Counting instructions](decisions/370-counting-instructions.md)
- [The hub's queue under overload](decisions/371-the-hubs-queue.md)
- [The hub's workers](decisions/372-the-hubs-workers.md)
- [A lane for wide transactions](decisions/373-a-lane-for-wide-transactions.md)
- [One executor, made cheaper](decisions/380-one-executor-made-cheap.md)
- [Draws without shared cache lines](decisions/381-draws-without-shared-lines.md)
- [From 0.2.0 to 0.3.0 with one stop](decisions/390-from-0.2-with-one-stop.md)
- [Finding leaves together, and searching once](decisions/391-searching-once.md)
- [Cheap prefix ends, and runs that stay shallow](decisions/392-prefix-ends-and-depth.md)
- [Pages that tear: a doublewrite in the disk server](decisions/400-doublewrite-in-the-disk-server.md)
- [The size of a log](decisions/401-the-size-of-a-log.md)
- [Pacing a log by how long its writes take](decisions/402-pacing-by-latency.md)
- [A log for many workers](decisions/403-a-log-for-many-workers.md)
- [Pipelines, batches, ledgers and tenants in the bench](decisions/410-pipelines-ledgers-and-tenants-in-the-bench.md)
- [Heartbeats in a large cluster](decisions/411-heartbeats-in-a-large-cluster.md)
- [Homes for groups of trees](decisions/412-homes-for-groups-of-trees.md)
- [The cluster mends itself](decisions/420-the-cluster-mends-itself.md)
- [A disk that restarts without its mirror](decisions/421-receipts.md)
- [Recovery beside busy logs, and without a standby](decisions/422-recovery-without-a-standby.md)
- [Collecting the change stream](decisions/430-collecting-the-change-stream.md)
- [Applying the stream](decisions/431-applying-the-stream.md)
- [Retention by a horizon](decisions/440-retention.md)
- [Merges in columns, on all members](decisions/450-merges-in-columns.md)
- [A run's prefix ends and planes, each in one piece](decisions/451-ends-in-one-piece.md)
- [The collapse that did not return, and loading side by side](decisions/452-the-collapse-that-did-not-return.md)
- [Lowering short statements](decisions/460-lowering.md)
- [Why the bursts of the full mix took 130 ms](decisions/470-the-bursts-of-the-full-mix.md)
- [Urgent tasks, and threads that come in time](decisions/471-urgent-tasks.md)
- [Seats take turns with their fillers](decisions/472-fillers-in-turn.md)
- [A payment over delayed links](decisions/473-round-trips.md)
- [A wider hub, and predicting once](decisions/474-the-figures-of-a-wider-hub.md)
- [What finding and changing a leaf waits for](decisions/480-what-finding-a-leaf-waits-for.md)
- [Flushing scattered updates](decisions/481-scattered-updates.md)
- [A reader for each range of keys](decisions/482-readers-of-ranges.md)
- [Short logs without a standby](decisions/483-short-logs-without-a-standby.md)
- [Flushes by range](decisions/490-flushes-by-range.md)
- [Finding tenants in the traffic](decisions/491-finding-tenants.md)
- [Pipelines that mix homes](decisions/492-pipelines-that-mix-homes.md)
- [Shedding a home's clients](decisions/493-shedding-clients.md)
- [Sites](decisions/500-sites.md)
- [Opening a minority](decisions/501-opening-a-minority.md)
- [Resync on all members](decisions/502-resync-on-all-members.md)
- [SQL logs its changes for the feed](decisions/510-sql-logs-its-changes-for-the-feed.md)
- [The feed's positions and snapshots](decisions/511-the-feeds-positions-and-snapshots.md)
- [What the feed costs](decisions/512-what-the-feed-costs.md)
- [What clients of the feed take to rise](decisions/515-what-clients-of-the-feed-take-to-rise.md)
- [The standby cluster](decisions/520-the-standby-cluster.md)
- [What a standby and an archive cost](decisions/521-what-a-standby-costs.md)
- [Backups of terabytes](decisions/522-backups-of-terabytes.md)
- [What real ledgers need](decisions/530-what-real-ledgers-need.md)
- [The collapse: a flush that queued behind its own cause](decisions/540-the-collapse.md)
- [The tail on a history: holes, and the pace of merges](decisions/541-runs-without-zeroing.md)
- [The stream in the order of time](decisions/550-the-stream-in-the-order-of-time.md)
- [Numbers that rise whatever the clocks say](decisions/551-numbers-that-rise-whatever-the-clocks-say.md)
- [Four promises that 0.4.0 had loosened](decisions/552-promises-that-were-loosened.md)
- [What serialised the hub](decisions/560-what-serialised-the-hub.md)
- [Homes on a real network](decisions/570-homes-on-a-real-network.md)
- [Old runs are spared while a site is away](decisions/580-old-runs-are-spared.md)
- [A recovery fills the links](decisions/581-recovery-fills-the-links.md)
- [A loader that is linear](decisions/595-a-loader-that-is-linear.md)
- [What bounds the stream](decisions/596-what-bounds-the-stream.md)
- [Optimising by a recorded profile](decisions/605-a-recorded-profile.md)

## Checks of 0.2.0

- [What the whole suite found after the first work on speed](checks/what-the-whole-suite-found-0.6.0.md)
- [Where the time goes](checks/where-the-time-goes.md)
- [A terabyte](checks/a-terabyte.md)
- [The waits in the audits of 0.1.0](checks/waits-of-0.1.0.md)
- [Ten ledgers beside 0.5.0 and PostgreSQL](checks/ledgers-beside-0.5.0.md)
- [Hot rows, open transactions and a history, timed beside 0.5.0](checks/hot-rows-and-a-history-beside-0.5.0.md)
- [An independent review of crowds, and of masters that move](checks/review-of-crowds-and-moving-masters.md)
- [Exceptions in the documents that contradict the customer](checks/exceptions-to-the-promises.md)
- [An independent review of the SQL layer](checks/review-of-sql.md)
- [A review of the quorum of vote disks](checks/review-of-the-vote-disks.md)
- [An independent review of upgrades, the redo record and the committer](checks/review-of-upgrades-and-commits.md)
- [Seed 8303661: the test's fault](checks/seed-8303661.md)
- [Fault tests that changed for 0.2.0](checks/changed-tests-0.2.0.md)
- [A review of masters, locks and sequences](checks/review-of-locks-and-sequences.md)
- [What 0.2.0 costs](checks/what-0.2.0-costs.md)
- [The figures of 0.1.0](checks/figures-of-0.1.0.md)
- [The figures of 0.3.0](checks/figures-of-0.3.0.md)
- [The figures of 0.4.0](checks/figures-of-0.4.0.md)
- [Review of chains, workers and homes](checks/review-of-chains-and-homes.md)
- [Review of disks, votes, logs and recovery for 0.3.0](checks/review-of-disks-and-recovery.md)
- [Review of the change stream, the archive and retention](checks/review-of-the-stream-and-retention.md)
- [Fault tests that changed for 0.3.0](checks/changed-tests-0.3.0.md)
- [Review of the speed work in the executor, transactions, trees and runs](checks/review-of-the-executor-and-trees.md)
- [Review of the commit path, and of homes for ranges](checks/review-of-commit-path-and-homes.md)
- [An independent review of lowering](checks/review-of-lowering.md)
- [An independent review of merges in columns, joined ends and flushes by range](checks/review-of-merges-in-columns.md)
- [Review of the new SQL and plans](checks/review-of-new-sql.md)
- [An independent review of sites, minorities and shared resyncs](checks/review-of-sites.md)
- [An independent review of the feed](checks/review-of-the-feed.md)
- [An independent review of the standby cluster, the roll from 0.3.0, and large backups](checks/review-of-the-standby-and-the-roll.md)
- [The audit of 0.4.1](checks/audit-of-0.4.1.md)
- [The last changes to tests in 0.4.1](checks/changed-tests-0.4.1.md)
- [The checks of 0.4.1](checks/checks-of-0.4.1.md)
- [The figures of 0.4.1](checks/figures-of-0.4.1.md)
- [The figures of 0.6.0](checks/figures-of-0.6.0.md)
- [Large data and the stream, on one machine](checks/large-data-and-the-stream.md)
- [Review of the changes since 0.4.0](checks/review-of-0.4.1.md)
- [Review of recovery and homes in 0.4.1](checks/review-of-recovery-and-homes-0.4.1.md)
- [Release 0.4 on separate machines](checks/separate-machines-0.4.md)
- [The waits through faults](checks/stalls-of-0.4.1.md)

## Bugs

One file for each bug that an independent review of 4faee0d found, or that attacks on the fixes found. Those still open are in the [README](../docs/known-issues.md).

- [A backup had the payments that came after a summary, but not the summary](bugs/a-backup-between-a-drafts-place-and-its-commit.md)
- [A bank made every payment of an account wait](bugs/a-bank-makes-every-payment-wait.md)
- [A value of the wrong type reached the ledger](bugs/a-bank-makes-the-ledger-unreadable.md)
- [A batch of settings kept its thread](bugs/a-batch-of-settings-keeps-its-thread.md)
- [With two failure groups, a page that had been written was taken for blank](bugs/a-blank-page-for-one-that-was-written.md)
- [A block that was reserved in two transactions held values that had been given](bugs/a-block-in-two-transactions.md)
- [A block that was reserved under a lock held another's values](bugs/a-block-is-overtaken-before-its-commit.md)
- [A block of a sequence could not be reserved beside steady draws](bugs/a-block-starved-beside-draws.md)
- [A block of a sequence that was reserved under a row's lock held values that had been given](bugs/a-block-under-the-lock-of-a-row.md)
- [A blocked request was answered after 14.5 s](bugs/a-blocked-request-is-answered-late.md)
- [A query saw changes that came after its `Bind`](bugs/a-bound-query-saw-later-changes.md)
- [A cascade had the administrator's rights](bugs/a-cascade-had-the-administrators-rights.md)
- [A change in WITH ran ahead of its reader](bugs/a-change-in-with-ran-ahead.md)
- [A change whose instance died was missing from the audit log](bugs/a-change-is-missing-from-the-audit-log.md)
- [A change of the vote disks could end the instance that was asked for it](bugs/a-change-meets-an-unrecorded-move.md)
- [A cold start left a good copy of the logs unread](bugs/a-cold-start-leaves-one-copy.md)
- [A cold start on three hosts waits for one disk](bugs/a-cold-start-on-three-hosts-waits-for-one-disk.md)
- [A column was taken from a table of the wrong schema](bugs/a-column-of-the-wrong-schema.md)
- [A command that was under way kept a retired key](bugs/a-command-keeps-a-retired-key.md)
- [A copy appeared later than its place in history](bugs/a-copy-appears-late.md)
- [Large work that reads a busy table and changes a view gets 40001 (open)](bugs/a-copy-cannot-replace-a-view.md)
- [A copy of the lone copy ended the wait, and a commit was lost](bugs/a-copy-of-the-lone-copy-ended-the-wait.md)
- [A copy of a disk outranked a stamp that was raised after it](bugs/a-copy-outranked-a-later-stamp.md)
- [A draft committed a count that had rested on a hold which it gave up](bugs/a-count-outlives-its-hold.md)
- [A node in a crash loop could skip its rest](bugs/a-crash-loop-skips-its-rest.md)
- [The replacement of a dead disk waited for that disk](bugs/a-dead-disk-is-waited-for.md)
- [A plain file lost a write, with no disk damaged](bugs/a-dead-turn-ends-twice.md)
- [Behind late heartbeats, a disk that died stalled payments for over 3 s](bugs/a-disk-dies-behind-late-heartbeats.md)
- [Behind late heartbeats, a disk that paused stalled payments for 5 to 7 s](bugs/a-disk-pauses-behind-late-heartbeats.md)
- [A draft waited for each key of a list](bugs/a-draft-waits-for-each-key.md)
- [A drain stalled payments for more than its quarter of a second](bugs/a-drain-stalls-payments.md)
- [A drain did not end](bugs/a-drain-that-does-not-end.md)
- [A draw waited for the turn of its own transaction](bugs/a-draw-waited-for-its-own-turn.md)
- [A dropped commit was lost in silence beside a bad mirror](bugs/a-dropped-commit-beside-a-bad-mirror.md)
- [One disk that dropped a filler stopped recovery](bugs/a-dropped-filler-stopped-recovery.md)
- [A dump lost its owners](bugs/a-dump-lost-its-owners.md)
- [A flood from a member's address kept it out](bugs/a-flood-keeps-a-member-out.md)
- [A flush could fail a bulk load](bugs/a-flush-fails-a-load.md)
- [A function ran beyond its limit, and a loop read the clock ahead](bugs/a-function-ran-beyond-its-limit.md)
- [`WHEN OTHERS` hid one of our limits](bugs/a-handler-hid-one-of-our-limits.md)
- [A caller's nonce had only 64 bits](bugs/a-handshake-has-half-a-nonce.md)
- [Behind late heartbeats, a hiccup cost a disk its place](bugs/a-hiccup-behind-late-heartbeats.md)
- [A sound disk's label outlived its block](bugs/a-label-outlived-its-block.md)
- [A large change in `WITH` overwrote what a trigger had written](bugs/a-large-change-in-with-overwrote-a-trigger.md)
- [A large move with `WITH` was refused](bugs/a-large-move-was-refused.md)
- [`pg_stat_activity` left out the sessions of an instance that answered late](bugs/a-late-instances-sessions-were-left-out.md)
- [A late row was filled beyond a mark that its draft had taken](bugs/a-late-row-passes-a-mark.md)
- [A literal time moved with the session's zone](bugs/a-literal-time-moved-with-the-zone.md)
- [An advisory lock outlived its session for good](bugs/a-lock-outlives-a-loss-of-contact.md)
- [A lone disk dropped a page and its mark, and the old page was served](bugs/a-lone-disk-drops-a-page-and-its-mark.md)
- [The only online copy of a log dropped its last writes, and nobody noticed](bugs/a-lone-log-drops-its-last-writes.md)
- [A long query used up the timeout of the statement before it](bugs/a-long-query-uses-up-an-earlier-timeout.md)
- [A routine's loop read stale balances](bugs/a-loop-read-stale-balances.md)
- [A routine's loop still saw the wrong moment](bugs/a-loop-saw-the-wrong-moment.md)
- [An instance that had lost one lane stalled payments for 10 to 13 s](bugs/a-lost-lane-stalls-for-ten-seconds.md)
- [Beside an instance that hardly runs, one without a mesh stalled all for 10 s](bugs/a-lost-mesh-beside-a-laggard.md)
- [An old page was served while its mirror was away](bugs/a-lost-write-of-the-only-copy.md)
- [A machine that died with an instance and a disk stopped recovery](bugs/a-machine-with-a-disk-is-waited-for.md)
- [A small statement got 54000, because its table's manifest outgrew the cache](bugs/a-manifest-larger-than-the-cache.md)
- [A migration that looked at a busy sequence and set another never committed](bugs/a-migration-beside-a-busy-sequence.md)
- [A disk that had only just been added stopped a cold start](bugs/a-new-disk-stops-a-cold-start.md)
- [A new role could see and end the sessions of a dropped role of its name](bugs/a-new-role-inherits-sessions.md)
- [A newcomer stayed with another history for good](bugs/a-newcomer-stays-with-another-history.md)
- [A disk dropped what a resync wrote, and the old page was served](bugs/a-page-that-a-resync-wrote-was-dropped.md)
- [A page that had been given up came back without its last changes](bugs/a-page-that-was-given-up-returns.md)
- [A page whose only good copy could not be read during a recovery was lost for good](bugs/a-page-was-given-up-for-good.md)
- [A plain file was left damaged by one bad disk and power cuts](bugs/a-plain-file-was-left-damaged.md)
- [A reader waits for an instance that is late to the vote disks alone](bugs/a-reader-waits-for-a-late-instance.md)
- [One blank disk stopped a takeover, over a frame that nobody had been promised](bugs/a-receipt-for-a-frame-under-way.md)
- [One blank disk stopped recovery, over a block that nobody had been promised](bugs/a-receipt-outlived-its-only-block.md)
- [A lone client got 40001 because a replay could not show the same again](bugs/a-replay-cannot-show-the-same.md)
- [A report or `check` never reached the end of a growing table](bugs/a-report-chases-a-growing-table.md)
- [A report got 40001 for large work that was rolled back](bugs/a-report-lost-to-a-holder-that-rolled-back.md)
- [A report got 57P03 beside a writer of many leaves](bugs/a-report-was-overdue.md)
- [A restart ended the error for a dropped write, and the commit was gone](bugs/a-restart-ended-the-error-for-a-dropped-write.md)
- [A resync left no copy of a log that recovery would use](bugs/a-resync-leaves-no-copy-of-a-log.md)
- [A resync put back a sheet, which was then believed](bugs/a-resync-put-back-a-sheet.md)
- [A role filled the log](bugs/a-role-fills-the-log.md)
- [A role could hold a table for 30 s, and most of the time; an honest slow routine could not commit](bugs/a-role-holds-a-table-most-of-the-time.md)
- [A role that was held back got 57P03 or 08007; a loop of changes filled the audit log](bugs/a-role-is-refused-for-its-own-load.md)
- [A role stopped everybody's large messages](bugs/a-role-stops-all-large-messages.md)
- [A role could hold the ledger for as long as it liked](bugs/a-role-stops-all-payments.md)
- [A bank kept payments out by one turn after another](bugs/a-role-takes-one-turn-after-another.md)
- [A role's huge texts delayed the large messages of others](bugs/a-roles-texts-take-the-budget-for-parsing.md)
- [A routine beside a set ran once less than in PostgreSQL](bugs/a-routine-beside-a-set-ran-once-less.md)
- [A row that kept its values was changed twice](bugs/a-row-that-kept-its-values-was-changed-twice.md)
- [A scrub passed over a failing device, and did not say so](bugs/a-scrub-passed-over-a-failing-device.md)
- [A scrub left rot on a disk that had been away for a moment](bugs/a-scrub-skips-a-disk-that-restarts.md)
- [A scrub that had given up exited with 0](bugs/a-scrub-that-gave-up-passed.md)
- [Others did not see the `setval` of a transaction that cannot run again](bugs/a-setval-that-cannot-run-again.md)
- [A `setval` in large work was private until its transaction ended](bugs/a-setval-was-private.md)
- [A sick instance held the others up for 9 to 38 s, or for good](bugs/a-sick-instance-stayed-too-long.md)
- [An instance that is silent with the schema stalls all work](bugs/a-silent-change-of-schema.md)
- [A disk that was alive was given up when it was told to leave](bugs/a-slow-disk-is-given-up.md)
- [A hub that was slow, but alive, left outcomes unknown](bugs/a-slow-hub-leaves-an-outcome-unknown.md)
- [A stranger had 12 s for each stage of a handshake](bugs/a-stranger-had-twelve-seconds.md)
- [A terminated session seemed to go on](bugs/a-terminated-session-seemed-to-go-on.md)
- [A value from before a reload was given again](bugs/a-value-from-before-a-reload.md)
- [A function that returns void stopped at its first row](bugs/a-void-function-stopped-at-its-first-row.md)
- [A page was an error although its last write was on a disk](bugs/a-write-without-a-mark.md)
- [Instances never found a cluster whose disks had all been replaced](bugs/all-disks-replaced.md)
- [A row stayed locked for a member that the master had never known](bugs/locks-handed-to-a-member-that-the-master-never-knew.md)
- [A request that aborted its hub was tried on the next](bugs/an-abort-is-tried-on-a-second-hub.md)
- [An earlier statement ran in place of one that failed](bugs/an-earlier-statement-ran-in-place-of-one-that-failed.md)
- [An expired certificate stopped the cluster](bugs/an-expired-certificate-stops-the-cluster.md)
- [A role that may only insert could hold a table for as long as it liked](bugs/an-inserter-holds-a-table.md)
- [A resync put an old copy in the place of the last write](bugs/an-old-copy-replaces-an-unreadable-one.md)
- [An undone setting was forgotten, and a null did not reset one](bugs/an-undone-setting-was-forgotten.md)
- [A `setval` that had been answered was lost, and a reserved block was another's](bugs/answered-setval-is-lost.md)
- [The arguments of a statement took memory without charge or limit](bugs/arguments-are-not-charged.md)
- [A verified backup restored a state that never existed](bugs/backup-mixes-two-histories.md)
- [A backup succeeded although a run that it shared had rotted](bugs/backup-shares-a-rotten-run.md)
- [A wrong filter admitted duplicates, even after the scrub had named it](bugs/bad-filter-admits-a-duplicate.md)
- [One bad sector stopped a rebuild for ever](bugs/bad-sector-stops-a-rebuild.md)
- [The barred names of a copy stopped too much](bugs/barred-names-stop-too-much.md)
- [A batch for a table that was gone spun on the hub](bugs/batch-spins-on-a-dropped-tree.md)
- [A load in many statements ran out of patches](bugs/batches-in-one-transaction-run-out.md)
- [An instance without a mesh was admitted for ever](bugs/blocked-mesh-port-stalls-everyone.md)
- [A queue before the disks cost disks and instances](bugs/busy-disk-network-evicts-healthy-instances.md)
- [A caller's search path redirected a hardened routine](bugs/callers-search-path-redirects-settle.md)
- [DROP TYPE … CASCADE dropped a whole column for one field](bugs/cascade-drops-a-whole-column.md)
- [`conclave check` passed tables with orphans](bugs/check-misses-orphans.md)
- [Above 2 TiB of pages, `check` looked for leaks in one stretch only](bugs/check-searches-one-stretch.md)
- [A returning disk's checksums were not heard](bugs/checksums-of-a-returning-disk.md)
- [An acknowledged update was dropped after ROLLBACK was prepared](bugs/commit-dropped-after-preparing-rollback.md)
- [An instance that kept crashing was always admitted at once](bugs/crashing-instance-stops-everyone.md)
- [Cursors gave rows that their transaction had changed](bugs/cursors-gave-stale-rows.md)
- [What was cut from a plain file came back if the file grew during a resync](bugs/cut-off-checksums-returned-in-a-resync.md)
- [Two ways in which the end of a log stopped recovery for good](bugs/damaged-end-stops-recovery.md)
- [A log that was damaged on its only online copy stopped every instance](bugs/damaged-log-stops-every-instance.md)
- [One damaged manifest stopped all later backups](bugs/damaged-old-backup-stops-new-ones.md)
- [A slow disk was neither present nor absent](bugs/dead-disk-beside-a-slow-mirror-stops-everyone.md)
- [A dead instance's payment committed after its recovery](bugs/dead-instance-commits-after-its-recovery.md)
- [Instances that died in turn put off every recovery and checkpoint](bugs/deaths-in-turn-put-off-every-recovery.md)
- [A deferred foreign key showed a key that the role may not read](bugs/deferred-check-shows-a-forbidden-key.md)
- [Deferred triggers ran as the administrator](bugs/deferred-trigger-runs-as-administrator.md)
- [Deletes used up the headroom, and then gave no space back](bugs/deletes-use-up-the-headroom.md)
- [Wrong answers that PostgreSQL's regression SQL pointed to](bugs/differences-from-the-regression-sql.md)
- [A disk from before a restore passed for current](bugs/disk-of-the-last-database.md)
- [A drain aborted with much snapshot memory](bugs/drain-aborts-with-much-snapshot-memory.md)
- [A drain left a commit's outcome unknown](bugs/drain-leaves-a-commit-unknown.md)
- [Drains, and a busy hub, left the outcomes of uploads unknown](bugs/drain-leaves-uploads-unknown.md)
- [A sequence was dropped while a default used it](bugs/drop-loses-a-sequence-in-use.md)
- [A dropped column stopped all inserts](bugs/dropped-column-stops-inserts.md)
- [A dropped default disabled a constraint elsewhere](bugs/dropped-default-disables-a-constraint.md)
- [DROP INDEX took a foreign key along](bugs/dropped-index-takes-a-foreign-key.md)
- [A dropped mirror set vouched for an old vote disk](bugs/dropped-mirror-set-vouches-for-the-past.md)
- [A dropped role's session became the next role of that name](bugs/dropped-role-lives-on.md)
- [A dump could not be restored](bugs/dump-does-not-restore.md)
- [An error showed a row of a table in another schema](bugs/error-shows-a-forbidden-row.md)
- [An instance that could not open was readmitted every second](bugs/failing-instance-is-readmitted-for-ever.md)
- [The first long query of a reloaded table got 40001](bugs/first-report-after-a-reload-fails.md)
- [The first statement of a message was not in its block](bugs/first-statement-of-a-message.md)
- [A crash made blank pages unavailable, with no damage at all](bugs/first-write-of-a-sheet.md)
- [Fixes that refused, or ran without end on, SQL that had worked](bugs/fixes-that-refused-promised-sql.md)
- [FOR UPDATE showed an old row](bugs/for-update-shows-an-old-row.md)
- [A foreign key outlived the unique key that it was made on](bugs/foreign-key-outlives-its-unique-key.md)
- [Garbage ended a log in silence](bugs/garbage-ends-a-log-in-silence.md)
- [A growth that members had seen was undone](bugs/growth-undone.md)
- [A hiccup at the moment of another's timeout cost a healthy instance its seat](bugs/hiccup-beside-a-cut-costs-a-seat.md)
- [A hub that died just after a checkpoint left outcomes unknown](bugs/hub-dies-after-a-checkpoint.md)
- [A count that doubled with each change of hub](bugs/hub-panics-after-64-drains.md)
- [An instance that could move no blocks stayed, and the disks were blamed](bugs/hub-that-cannot-write-stops-everyone.md)
- [Indexes hid a transaction's own rows after ADD COLUMN](bugs/index-misses-own-rows-after-add-column.md)
- [A draft forgot what its workers read](bugs/insert-from-own-table-misses-a-commit.md)
- [A second copy of an instance had the first evicted](bugs/instance-started-twice.md)
- [Large changes in `WITH` were refused](bugs/large-changes-in-with-were-refused.md)
- [A large `DELETE` got 53100 on full disks](bugs/large-delete-on-full-disks.md)
- [A large disk that was away aborted instances](bugs/large-disk-away-aborts-instances.md)
- [A large insert returned no rows when it ran again](bugs/large-insert-returns-nothing.md)
- [A role's large messages starved other clients](bugs/large-messages-pass-the-throttle.md)
- [Large regular expressions on long texts were refused](bugs/large-patterns-were-refused.md)
- [Large work that made a sequence or a routine lost every run to others' new tables](bugs/large-work-loses-its-identifiers.md)
- [A sequence's `last_value` was ahead of its last draw](bugs/last-value-was-ahead.md)
- [A draft deleted a parent that had just been given a child](bugs/late-child-of-a-parent-that-comes-again.md)
- [With late heartbeats, the dead stayed members](bugs/late-heartbeats-keep-a-dead-instance.md)
- [With late heartbeats, payments were refused](bugs/late-heartbeats-refuse-payments.md)
- [Late heartbeats still refused work or cost a disk, given a second fault](bugs/late-heartbeats-with-a-second-fault.md)
- [A late mirror ended the database](bugs/late-mirror-ends-the-database.md)
- [A late row was judged by what its draft had done later](bugs/late-rows-judged-by-a-later-state.md)
- [A disk that restarted while it was leaving was given up with the last good copy](bugs/leaving-disk-given-up.md)
- [Listing the sessions aborted an instance](bugs/listing-sessions-crashes-an-instance.md)
- [A load followed by many `setval`s never committed](bugs/load-with-setvals-never-commits.md)
- [`LOCK` outlasted its savepoint, and its commit failed a report](bugs/lock-outlasts-its-savepoint-or-fails-a-report.md)
- [Waits for locks that never ended](bugs/lock-waits-never-end.md)
- [Logins waited behind a role's long calls](bugs/logins-wait-behind-long-calls.md)
- [A lone client could not commit](bugs/lone-client-cannot-commit.md)
- [A long error aborted one hub after another](bugs/long-error-kills-the-hubs.md)
- [A look at a sequence that another had just set stalled for 8 s, and got 40001](bugs/look-at-a-replaced-sequence.md)
- [A loop of updates in a draft kept all its variables](bugs/loop-of-updates-keeps-all-memory.md)
- [A value that had lost a piece gave 40001 for ever](bugs/lost-pieces-conflict-for-ever.md)
- [A lost portal ended early, and held cursors showed rows that were rolled back](bugs/lost-portal-ends-early.md)
- [Runs that were thrown away carried out setval](bugs/lost-run-restarts-a-sequence.md)
- [A lost transaction took its `setval` with it, and its values were given again](bugs/lost-setval-gives-values-twice.md)
- [A request that locked many tables one by one got 40001](bugs/many-locks-are-refused.md)
- [Many roles left another no memory, and nothing enforced the bound](bugs/many-roles-leave-another-no-memory.md)
- [Many roles together took all connections, or all the space for spilling](bugs/many-roles-take-all-connections.md)
- [Members that each lacked a disk of their own waited for ever](bugs/members-that-each-lack-a-disk.md)
- [An instance that had once crashed in a loop was kept out for 28 s](bugs/mended-instance-rejoins-late.md)
- [Mistakes were accepted, and a join lost a change](bugs/mistakes-were-accepted.md)
- [A sequence gave values twice while a transaction moved it](bugs/moved-sequence-gives-values-twice.md)
- [Names had a case beyond ASCII, a `WITH` ran ahead, and a timeout came too late](bugs/names-with-a-case-and-other-small-answers.md)
- [40P01 where PostgreSQL has no deadlock](bugs/needless-deadlocks.md)
- [A new function erased an old one](bugs/new-function-erases-an-old-one.md)
- [A new sequence replaced a table](bugs/new-sequence-replaces-a-table.md)
- [An old vote disk and a late host left 1 row of 1,001](bugs/old-vote-disk-loses-acknowledged-rows.md)
- [An old vote disk made a majority, and the past was served](bugs/old-vote-disk-loses-commits.md)
- [One bad disk rolled back the list of files](bugs/one-bad-disk-rolls-back-the-files.md)
- [One call of a function, or one plan, outlasted any cancel](bugs/one-call-outlasts-a-cancel.md)
- [One sick instance had sound disks taken offline](bugs/one-instance-takes-sound-disks-offline.md)
- [One query aborted the hub, and whoever ran it next](bugs/one-line-aborts-hub-and-origin.md)
- [One slow link, or half the instances slow, stalled all payments](bugs/one-slow-link-stalls-everyone.md)
- [One stale page of manifests had whole runs deleted](bugs/one-stale-page-deletes-runs.md)
- [One stale page was served, and deleted runs](bugs/one-stale-page-is-served.md)
- [The only copy of a log went back unnoticed](bugs/only-copy-of-a-log-goes-back.md)
- [Idle transactions made an instance refuse every statement](bugs/open-transactions-stop-every-query.md)
- [A deadlocked member's other reads and writes delayed its eviction](bugs/other-traffic-hides-an-impasse.md)
- [Parsing, compiling and wide expressions outlasted a cancel](bugs/parsing-and-wide-expressions-outlast-a-cancel.md)
- [A disk that alone was not put back was mixed with the past](bugs/past-and-present-mixed.md)
- [Plain files served rot](bugs/plain-write-spreads-rot.md)
- [The planner and stored formulas ignored a cancel](bugs/planning-and-stored-formulas-ignored-a-cancel.md)
- [Ten ways past the grants](bugs/privileges-that-are-not-checked.md)
- [Four kinds of promised SQL were refused](bugs/promised-sql-was-refused.md)
- [`\l+` failed with psql 15.20](bugs/psql-lists-databases.md)
- [Quick writers ended a report](bugs/quick-writers-end-a-report.md)
- [A burst of updates ended every open report](bugs/read-only-report-is-given-up.md)
- [A table that was written anew followed other writers wrongly](bugs/rebuilt-table-follows-writers-wrongly.md)
- [One PL/pgSQL record passed for another](bugs/record-passes-for-another.md)
- [After a refused BEGIN, half a transfer was committed](bugs/refused-begin-commits-half-a-transfer.md)
- [Ordinary reloads got 40001 with nobody else connected](bugs/reload-of-two-tables-never-commits.md)
- [A replaced function changed what its callers compute](bugs/replaced-function-changes-its-callers.md)
- [What queries had spilled was never given back](bugs/reports-fill-the-disks-for-good.md)
- [A second run kept the older nextval and clock](bugs/rerun-keeps-older-serial-and-time.md)
- [Later runs misplaced advisory locks](bugs/rerun-misplaces-advisory-locks.md)
- [A `LOCK` used up the timeout of an earlier statement](bugs/rerun-uses-up-an-earlier-timeout.md)
- [A transaction was run again without end, and beyond its timeout](bugs/reruns-without-end.md)
- [A batch was judged against a table as it was before a patch](bugs/resent-rows-pass-after-a-large-copy.md)
- [On a late link, each reset of a connection held a read up for 18 s](bugs/reset-on-a-late-link-holds-a-read-up.md)
- [A killed restore gave way to an empty database](bugs/restore-killed-gives-empty-database.md)
- [A restore succeeded on disks where no instance could start](bugs/restored-cluster-cannot-start.md)
- [A resync overwrote the only good copy with its mirror's rot](bugs/resync-destroys-the-good-copy.md)
- [A resync kept an old page whose checksum equalled the new one's](bugs/resync-forgets-a-payment.md)
- [A resync kept the old block of a plain file](bugs/resync-skips-a-plain-write.md)
- [`RETURNING currval(…)` gave the last value for every row](bugs/returning-currval-gave-the-last-value.md)
- [A change of type stored wrong rows](bugs/retype-stores-wrong-rows.md)
- [Descriptions of rows aborted the hub](bugs/role-without-grants-crashes-the-hub.md)
- [Heartbeats that grew with every epoch](bugs/rolling-restarts-wedge-the-cluster.md)
- [Rot on one disk lost pages whose mirrors were sound](bugs/rot-in-a-page-and-its-witness.md)
- [A draft whose writers were quicker than its rounds did not end](bugs/rounds-that-only-grow.md)
- [A routine altered the table that its caller was using](bugs/routine-alters-the-table-in-use.md)
- [A routine's search path held only for its own queries](bugs/routine-truncates-the-callers-table.md)
- [PL/pgSQL kept stale values](bugs/routines-keep-stale-values.md)
- [Routines were called wrongly](bugs/routines-were-called-wrongly.md)
- [Savepoints limited the number of batches](bugs/savepoints-limit-the-batches.md)
- [The scrub mended a block and did not say so](bugs/scrub-does-not-count-a-repair.md)
- [A log was sealed from one copy that had gone back](bugs/sealed-from-one-old-copy.md)
- [Seed 3000700: another change of disks that did not end in 90 s](bugs/seed-3000700.md)
- [Seed 617563: a change of disks that did not end in 90 s](bugs/seed-617563.md)
- [A sequence that was altered in large work gave values twice](bugs/sequence-gives-values-twice.md)
- [Handing a sequence over repeated numbers](bugs/sequence-handed-over-repeats-numbers.md)
- [A disk server served without direct I/O](bugs/serves-without-direct-io.md)
- [Three flaws in what a resync keeps](bugs/set-aside-blocks.md)
- [Values were given twice although a lock kept all who draw away](bugs/setval-goes-back-under-a-lock.md)
- [One `setval` was applied a thousand times](bugs/setval-is-applied-many-times.md)
- [The short requests of a role that was held back starved other clients](bugs/short-requests-of-a-held-role-starved-others.md)
- [A client was not told of a signal that it had sent, or of a lock that it had given up](bugs/signals-and-unlocks-of-lost-runs.md)
- [A slow transaction on a busy row never committed](bugs/slow-transaction-on-a-busy-row-never-commits.md)
- [A small `delta` made every process panic](bugs/small-delta-crashes-every-instance.md)
- [Small faults of migrations](bugs/small-faults-of-migrations.md)
- [Small faults of sessions](bugs/small-faults-of-sessions.md)
- [Small requests took gigabytes outside the budget](bugs/small-requests-exhaust-memory.md)
- [Small wrong answers, and differences that stored other rows](bugs/small-wrong-answers.md)
- [Statements that could not be cancelled](bugs/statements-that-cannot-be-cancelled.md)
- [`status` said that all was well while every instance was frozen](bugs/status-said-that-frozen-instances-serve.md)
- [`status` and `top` told their own timeouts as facts](bugs/status-told-its-own-timeout-as-a-fact.md)
- [A fault test of storage could read a stale block](bugs/storage-seed-1013.md)
- [A stranger could test the administrator's password offline](bugs/stranger-tests-passwords-offline.md)
- [Strings in stored texts named other objects later](bugs/strings-that-name-objects.md)
- [An instance whose tasks waited for each other stayed a member](bugs/tasks-that-wait-for-each-other.md)
- [A text forgot that it came from a `name`](bugs/text-forgot-that-it-was-a-name.md)
- [The budgets of memory could add up to more than the machine has](bugs/the-budgets-exceed-the-machine.md)
- [The end of a queue before a vote disk cost a healthy instance its seat](bugs/the-end-of-a-queue-costs-a-seat.md)
- [The test of jobs and rivals sent its first load for ever](bugs/the-intake-test-loaded-for-ever.md)
- [`SELECT max(id)` got 57P03 beside a fast writer](bugs/the-last-leaf-outran-a-reader.md)
- [Triggers and keys took wrong turns, and migrations touched more than they named](bugs/triggers-and-keys-took-wrong-turns.md)
- [Triggers were missed, and one could leave an orphan](bugs/triggers-missed-and-orphans-kept.md)
- [Triggers were seen, or tested, at the wrong moment](bugs/triggers-store-wrong-rows.md)
- [Triggers went on from replaced rows, and did not count a cascade](bugs/triggers-went-on-from-replaced-rows.md)
- [`TRUNCATE` gave its space back after up to 20 s](bugs/truncate-gives-space-back-late.md)
- [Two backups destroyed each other where the directory could not be locked](bugs/two-backups-destroy-each-other.md)
- [Bad sectors lost a disk, and stopped a rebuild](bugs/two-bad-sectors-lose-a-disk.md)
- [Two roles' huge texts delayed the large messages of others](bugs/two-roles-keep-the-budget-for-parsing.md)
- [Late answers were taken for lost packets](bugs/uneven-heartbeats-evict-a-healthy-instance.md)
- [A routine's variables took other values than PostgreSQL's](bugs/variables-took-other-values.md)
- [ALTER TABLE changed what a view answers](bugs/view-changes-its-answer.md)
- [The waits for disks that stay](bugs/waits-that-safety-needs.md)
- [Large work had thousands of long values in memory at once](bugs/wide-load-fills-the-memory.md)
- [Wide numbers still outlasted a timeout](bugs/wide-numbers-outlast-a-timeout.md)
- [A WITH query was run anew at each mention](bugs/with-query-loses-rows.md)
- [What a statement said was passed over, or a name meant something else](bugs/written-and-passed-over.md)
- [Zeros overwrote the last good copy in a file that had moved](bugs/zeros-beside-a-move.md)
- [A resync wrote zeros over what may have been the last good copy](bugs/zeros-replace-an-unreadable-block.md)

## Checking the fixes

- [An independent attack as a bank, as a role with no grants and as a stranger](checks/attack-on-clients.md)
- [An attack on the rules that evict for an impasse, a slow link or a lost lane](checks/attack-on-cluster.md)
- [An attack on the fixes for large work and for sessions](checks/attack-on-large-work-and-reruns.md)
- [An independent attack on migrations, routines and portals](checks/attack-on-migrations.md)
- [An independent attack on the late fixes of SQL, forwarding and hostile clients](checks/attack-on-sql.md)
- [An attack on the witness of the pages, and on the last fixes of storage](checks/attack-on-storage.md)
- [Attempts on writes that a disk drops and its server forgets](decisions/attempts-on-forgotten-writes.md)
- [Three attempts on full disks, which failed](decisions/attempts-on-full-disks.md)
- [Tests that the fixes for hostile clients changed](checks/changed-tests-clients.md)
- [Tests that the fixes to membership changed](checks/changed-tests-cluster.md)
- [Existing tests that the fixes for large work changed](checks/changed-tests-large.md)
- [The planted lack of a quarantine showed first in another way](checks/changed-tests-planted-quarantine.md)
- [Tests that were changed with the fixes for second runs](checks/changed-tests-reruns.md)
- [Existing tests that the fixes of queries and of the schema changed](checks/changed-tests-sql.md)
- [The tests that changed with the fixes for bad disks](checks/changed-tests-storage.md)
- [The fault tests that changed with the wait for missing disks](checks/changed-tests-votes-and-backups.md)
- [Checking large work after its fixes](checks/check-of-large-work.md)
- [Random migrations against PostgreSQL 15](checks/check-of-migrations.md)
- [Where the old doubts about progress stand](checks/check-of-old-doubts.md)
- [Random SQL against PostgreSQL 15](checks/check-of-queries.md)
- [Sessions, checked against PostgreSQL and under faults](checks/check-of-sessions.md)
- [Checking the promises after an independent review](checks/check-of-the-promises.md)
- [Checking the promises of 0.2.0](checks/check-of-the-promises-of-0.2.0.md)
- [The audit of 0.3.0](checks/audit-of-0.3.0.md)
- [The audit of 0.4.0](checks/audit-of-0.4.0.md)
- [The randomized checks, for the last time](checks/check-with-random-sql.md)
- [The last sweeps](checks/last-sweeps.md)
- [Every way to a tree, against every rule of a commit](decisions/ways-to-a-tree.md)
- [What disks can still lose, and why](decisions/what-can-still-be-lost.md)
- [What the fixes cost payments](checks/what-the-fixes-cost.md)
- [A bad sector heals into a second witness](bugs/a-bad-sector-heals-into-a-second-witness.md)
- [`upgrade` refused after a clean stop](bugs/a-clean-stop-was-not-upgraded.md)
- [A crash as a seat moves needs the operator](bugs/a-crash-as-a-seat-moves-needs-the-operator.md)
- [A disk leaves during a compaction](bugs/a-disk-leaves-during-a-compaction.md)
- [A forgotten flag gives up marks](bugs/a-forgotten-flag-gives-up-marks.md)
- [A killed restore left its disk servers running](bugs/a-killed-restore-left-its-disk-servers.md)
- [A schema version was given twice](bugs/a-schema-version-was-given-twice.md)
- [The manifests could not be listed behind many empty leaves](bugs/empty-leaves-hid-the-manifests.md)
- [One writer puts a sound vote disk out](bugs/one-writer-puts-a-sound-vote-disk-out.md)
- [Seats move unasked, or unzeroed](bugs/seats-move-unasked-or-unzeroed.md)
- [A rebalancing chases short-lived files](bugs/a-rebalancing-chases-short-lived-files.md)
- [Locks that were not taken, kept or blamed](bugs/locks-that-were-not-taken-or-not-blamed.md)
- [Zeros pass for checksums](bugs/zeros-pass-for-checksums.md)
- [An empty record spun while the log was held](bugs/an-empty-record-spun-on-a-held-log.md)
- [A chain could run an old unnamed statement](bugs/a-chain-ran-an-old-unnamed-statement.md)
- [A restore could not go on from a half-destroyed tree](bugs/a-restore-could-not-go-on-from-a-half-destroyed-tree.md)
- [A restore hung while it saved its bookmark](bugs/a-restore-hung-while-saving-its-bookmark.md)
- [A seat took the last copy of a commit along](bugs/a-seat-took-the-last-copy-along.md)
- [An upgrade believed the copies of a lone copy](bugs/an-upgrade-believed-copies-of-a-lone-copy.md)
- [Children outlived their parents](bugs/children-outlived-their-parents.md)
- [Deadlocks that were none, and a duplicate that was going](bugs/deadlocks-that-were-none.md)
- [Keys that come and go](bugs/keys-that-come-and-go.md)
- [Late requests to S3 undid a backup, and freed another command's lock](bugs/late-requests-to-s3-undid-a-backup.md)
- [`--to-time latest` passed over the lost end of an archive](bugs/latest-passed-over-a-lost-end.md)
- [Pages were written without a receipt](bugs/pages-were-written-without-a-receipt.md)
- [Queries ran between an error and its `Sync`](bugs/queries-run-behind-a-failed-portal.md)
- [Rival drafts used up the identifiers](bugs/rival-drafts-used-up-identifiers.md)
- [A change of schema passed an open reader that had drawn](bugs/schema-change-passes-a-reader-that-has-drawn.md)
- [A tail hid the rows of a newer layer](bugs/tail-hides-a-newer-layer.md)
- [The bench overlooked a drain's 57P01](bugs/the-bench-overlooked-a-drains-farewell.md)
- [Timers gave up last copies](bugs/timers-gave-up-last-copies.md)
- [Waits behind chains and the lane, and homes that flapped](bugs/waits-behind-chains-and-the-lane.md)
- [A transaction yielded its locks a thousand times in one instant](bugs/yielding-without-end.md)
- [A backup trusted files that nobody had read](bugs/a-backup-trusted-files-that-nobody-had-read.md)
- [A lowered look-up by an index on expressions found nothing](bugs/a-key-without-columns.md)
- [A large update gave the feed a key twice](bugs/a-large-update-gave-the-feed-a-key-twice.md)
- [A log overran its share of a device's writes](bugs/a-log-overran-its-share-of-writes.md)
- [A new primary gave the old one's positions](bugs/a-new-primary-gave-the-old-ones-positions.md)
- [A standby claimed commits that it lacked](bugs/a-standby-claimed-commits-that-it-lacked.md)
- [A write straddled an epoch, and a resync passed it over](bugs/a-write-straddles-an-epoch.md)
- [An opened minority believed too much](bugs/an-opened-minority-believed-too-much.md)
- [Notifications that nobody heard](bugs/notifications-that-nobody-heard.md)
- [Retrievals that never published](bugs/retrievals-too-slow-for-their-rivals.md)
- [A day's rows were flushed twice](bugs/rows-flushed-twice.md)
- [Shedding freed a session's locks](bugs/shedding-freed-a-sessions-locks.md)
- [Deletes on full disks gave their space back late](bugs/slow-purges-of-full-disks.md)
- [A wait for the log passed for time on the processor](bugs/the-log-passed-for-the-processor.md)
- [What 0.3.0 could not read during a roll](bugs/what-0.3.0-could-not-read.md)
- [An archive's overtaken backup never started over](bugs/an-overtaken-backup-never-started-over.md)
- [A file's birth stopped a vote's move](bugs/a-birth-stopped-a-votes-move.md)
- [A slot was told the wrong cause of its loss](bugs/a-slot-was-told-the-wrong-cause.md)
- [A sudden start on other ledgers](bugs/a-sudden-start-on-other-ledgers.md)
- [A turn bred a convoy](bugs/a-turn-bred-a-convoy.md)
- [Dropped checksums cost a part of a plain file, on three vote disks](bugs/dropped-checksums-on-three-vote-disks.md)
- [Migrations of serial columns starved, or got 40P01](bugs/migrations-of-serial-columns-starved.md)
- [Spared runs could stop a tree's flushes](bugs/spared-runs-stopped-flushes.md)

## Decisions, checks and bugs of 0.5.0

- [Digests that forget no field, and checks that no flag skips](decisions/600-digests-and-skipped-checks.md)
- [What a transaction has been promised](decisions/601-the-promise-of-a-transaction.md)
- [Differences in locks, levels and sequences that stay](decisions/602-differences-that-have-a-serial-order.md)
- [The vintage of a routine](decisions/610-the-vintage-of-a-routine.md)
- [The roster of publications](decisions/611-the-roster-of-publications.md)
- [Every answer is checked against its request as it leaves](decisions/620-answers-in-turn.md)
- [A transaction that is lost with its savepoints says so until it ends](decisions/621-lost-savepoints.md)
- [The catalog attests checksums that only two groups were given](decisions/630-the-catalog-attests-checksums.md)
- [Two disks speak for a seat that has just moved](decisions/631-two-disks-speak-for-a-moved-seat.md)
- [A steady time, and periods](decisions/640-a-steady-time-and-periods.md)
- [Records, verdicts, and a note of what was shown](decisions/641-records-and-verdicts.md)
- [What the steady time does not mend](decisions/642-what-the-steady-time-does-not-mend.md)
- [Numbers of two histories](decisions/650-numbers-of-two-histories.md)
- [Stamps](decisions/651-stamps.md)
- [Differences of SQL that stay](decisions/660-differences-of-sql-that-stay.md)
- [A cursor is compared with a twin on the snapshot of its opening](decisions/670-a-cursors-twin.md)
- [Refusals that stay](decisions/671-refusals-that-stay.md)
- [Each long job counts its own progress](decisions/680-jobs-count-their-progress.md)
- [A recovery that gets on is left alone](decisions/681-a-recovery-that-gets-on-is-left-alone.md)
- [Room in the log for a silence](decisions/682-room-in-the-log-for-a-silence.md)
- [Admission at the pace of flushes](decisions/690-admission-at-the-pace-of-flushes.md)
- [A crowd that is held back does not rest](decisions/691-no-rest-for-a-crowd.md)
- [The regression SQL, by kind](decisions/710-the-regression-sql-by-kind.md)
- [An anchor outlasts a death by asking the dead member's log](decisions/720-asking-a-dead-members-log.md)
- [Attempts on refusals and waits that stay](decisions/721-attempts-on-refusals.md)
- [One time of day](decisions/730-one-time-of-day.md)
- [Copies below the line](decisions/731-copies-below-the-line.md)
- [The stops that stay, and the histories that look alike](decisions/740-stops-that-stay.md)
- [Tests that changed for 0.5.0](checks/changed-tests-0.5.0.md)
- [Commands killed at each step](checks/commands-killed-at-each-step.md)
- [The missed targets of failovers, in the simulator](checks/missed-targets-of-failovers.md)
- [Strictness of the fault tests](checks/strictness-of-the-fault-tests.md)
- [What the fixes of 0.5.0 cost](checks/what-the-fixes-of-0.5.0-cost.md)
- [Checks of 0.5.0](checks/checks-of-0.5.0.md)
- [Overload, and leads on stalls](checks/overload-and-leads-on-stalls.md)
- [A backup beside a rewrite gave an empty table](bugs/a-backup-beside-a-rewrite-emptied-the-table.md)
- [A backup destroyed other backups](bugs/a-backup-destroyed-other-backups.md)
- [A backup took the faster of two clocks](bugs/a-backup-took-the-faster-of-two-clocks.md)
- [A backup waited for an unreadable catalog](bugs/a-backup-waited-for-an-unreadable-catalog.md)
- [An `INSERT` got no answer on a full file system](bugs/a-batch-stayed-queued-on-a-full-file-system.md)
- [A batch that did not fit blocked the promotion](bugs/a-batch-that-did-not-fit-blocked-the-promotion.md)
- [Under REPEATABLE READ, large work's `UPDATE` and `DELETE` searched the latest rows](bugs/a-bulk-change-under-repeatable-read.md)
- [A cached sequence ran backwards](bugs/a-cached-sequence-ran-backwards.md)
- [A check computed in its column's new type](bugs/a-check-computed-in-its-columns-new-type.md)
- [`check` and `scrub` passed a plain file that could not be read](bugs/a-check-passed-a-lost-plain-file.md)
- [`check` stopped at the first loss, and did not say so](bugs/a-check-stopped-at-the-first-loss.md)
- [A crowd passed the gate on one processor](bugs/a-crowd-passed-the-gate.md)
- [A ctid outlived an update](bugs/a-ctid-outlived-an-update.md)
- [A cut between one site and the third stalls commits (open)](bugs/a-cut-to-the-third-site-stalls-commits.md)
- [A dead member's truncation wiped a later write](bugs/a-dead-members-truncation-wiped-a-later-write.md)
- [A default of NULL passed for a value](bugs/a-default-of-null-passed-for-a-value.md)
- [A disputed clock barred every moment](bugs/a-disputed-clock-barred-every-moment.md)
- [A drain cut off a command that was writing a file](bugs/a-drain-cut-off-a-files-write.md)
- [A drain gave drivers no code](bugs/a-drain-gave-drivers-no-code.md)
- [A flush took leaves back from their new home](bugs/a-flush-took-leaves-from-their-new-home.md)
- [A flush trimmed its leaves for a run that could not be opened](bugs/a-flush-trimmed-for-a-run-that-could-not-be-opened.md)
- [Giving up a log's end forked the stream unseen](bugs/a-given-up-log-end-forked-the-stream-unseen.md)
- [A growing file stopped payments](bugs/a-growing-file-stopped-payments.md)
- [A handler caught what we lack, and some mistakes were accepted](bugs/a-handler-caught-what-we-lack.md)
- [A hiccup passed for a slow disk](bugs/a-hiccup-passed-for-a-slow-disk.md)
- [A read of a log that hung was never sent elsewhere](bugs/a-hung-read-of-a-log-was-never-sent-elsewhere.md)
- [An upload beside a change of retention was stored in the table's old layout](bugs/a-kept-load-in-another-layout.md)
- [A large commit lengthened a switchover](bugs/a-large-commit-lengthened-a-switchover.md)
- [An instance that never had a log broke the archive](bugs/a-life-without-a-log-broke-the-archive.md)
- [A lost history's position passed for a current one](bugs/a-lost-historys-position-passed-for-a-current-one.md)
- [The lost last block of a plain file could not be written again](bugs/a-lost-last-block-could-not-be-rewritten.md)
- [A lost page without rows stopped growth and backups](bugs/a-lost-page-without-rows-stopped-growth-and-backups.md)
- [A manifest that was set aside lost its key](bugs/a-manifest-that-was-set-aside-lost-its-key.md)
- [One misplaced frame of the metadata stopped the cluster](bugs/a-misplaced-frame-stopped-the-cluster.md)
- [One misplaced block of a log stopped its recovery](bugs/a-misplaced-log-block-stopped-recovery.md)
- [A move freed a copy that it could not read](bugs/a-move-freed-a-copy-unread.md)
- [A small move from a table without a key took a thousand times as long](bugs/a-move-without-a-key-crawls.md)
- [A seat that had just moved could deny nothing](bugs/a-moved-seat-could-deny-nothing.md)
- [A name that was given up lost its backlog, and two changes left no mark](bugs/a-name-that-was-given-up-lost-its-backlog.md)
- [A new built-in function took the calls of the user's](bugs/a-new-built-in-took-a-functions-calls.md)
- [A newcomer was out of step until a tick](bugs/a-newcomer-was-out-of-step-until-a-tick.md)
- [A path named an archive](bugs/a-path-named-an-archive.md)
- [A recovery read empty frames that were gone](bugs/a-recovery-read-empty-frames-that-were-gone.md)
- [A slot that had been refused was still listed](bugs/a-refused-slot-was-listed.md)
- [A removed instance's commits were applied over later ones](bugs/a-removed-instances-commits-were-applied-again.md)
- [A renamed publication skipped its backlog](bugs/a-renamed-publication-skipped-its-backlog.md)
- [A repeated query lost its index](bugs/a-repeated-query-lost-its-index.md)
- [A replay changed a setting](bugs/a-replay-changed-a-setting.md)
- [A replay swapped an answered lock, and took a sequence for locked that was not](bugs/a-replay-takes-other-locks.md)
- [A restart made a wrong clock believed](bugs/a-restart-made-a-wrong-clock-believed.md)
- [A restore believed one copy of its bookmark](bugs/a-restore-believed-one-copy-of-its-bookmark.md)
- [A resync kept junk beyond the end of a run's file](bugs/a-resync-kept-junk-beyond-a-run.md)
- [A rise of the horizon had merges go flat out](bugs/a-rise-of-the-horizon-had-merges-go-flat-out.md)
- [A role closed every listener](bugs/a-role-closed-every-listener.md)
- [A routine's cursors acted otherwise](bugs/a-routines-cursors-acted-otherwise.md)
- [A row borrowed the register of FOUND](bugs/a-row-borrowed-the-register-of-found.md)
- [A run that only a reader needed was nobody's](bugs/a-run-that-only-a-reader-needed-was-nobodys.md)
- [A scheduled backup pruned a new archive](bugs/a-scheduled-backup-pruned-a-new-archive.md)
- [`scrub` passed without a disk](bugs/a-scrub-passed-without-a-disk.md)
- [A search stopped at a schema without `USAGE`](bugs/a-search-stopped-at-a-closed-schema.md)
- [A sleeping backup swapped another's draft](bugs/a-sleeping-backup-swapped-anothers-draft.md)
- [A slot stopped for what was never published](bugs/a-slot-stopped-for-what-was-never-published.md)
- [A slow link hid the primary's lead](bugs/a-slow-link-hid-the-primarys-lead.md)
- [A standby took rows of a later level](bugs/a-standby-took-rows-of-a-later-level.md)
- [A stopped archive failed a load](bugs/a-stopped-archive-failed-a-load.md)
- [A stuck checkpoint was only called "Stalled"](bugs/a-stuck-checkpoint-was-only-called-stalled.md)
- [A timer gave up redo that an absent disk had](bugs/a-timer-gave-up-redo-that-an-absent-disk-had.md)
- [A wait for a page heeded no timeout](bugs/a-wait-for-a-page-heeded-no-timeout.md)
- [A worker scanned its whole queue](bugs/a-worker-scanned-its-whole-queue.md)
- [A wrong clock made restores and promotions claim commits that they lacked](bugs/a-wrong-clock-made-restores-and-promotions-claim-too-much.md)
- [A statement that had been answered committed other rows than it had worked out](bugs/an-answered-statement-commits-other-rows.md)
- [An archive built on a lost history's backup](bugs/an-archive-built-on-a-lost-historys-backup.md)
- [An earlier database's page was served](bugs/an-earlier-databases-page-was-served.md)
- [An empty file lengthened an encrypted archive](bugs/an-empty-file-lengthened-an-encrypted-archive.md)
- [An evicted instance answered on an old proof](bugs/an-evicted-instance-answered-on-an-old-proof.md)
- [An evicted instance described statements](bugs/an-evicted-instance-described-statements.md)
- [An example waited for a dead machine](bugs/an-example-waited-for-a-dead-machine.md)
- [A cast that did nothing outlasted a change of type](bugs/an-idle-cast-outlasted-a-change-of-type.md)
- [The cached values of an instance ran backwards between its sessions](bugs/an-instances-cached-values-ran-back.md)
- [Large work committed an oid that another table had got meanwhile](bugs/an-oid-that-a-draft-has-used.md)
- [An old, a blank and a rotten vote disk of five stop a recovery](bugs/an-old-a-blank-and-a-rotten-vote-disk-stop-a-recovery.md)
- [A view that is no longer accepted stopped every dump, and repeats of a notification were counted](bugs/an-old-view-stopped-every-dump.md)
- [An older will replaced a newer one](bugs/an-older-will-replaced-a-newer.md)
- [An open transaction kept revoked rights](bugs/an-open-transaction-kept-revoked-rights.md)
- [An open transaction met a false deadlock](bugs/an-open-transaction-met-a-false-deadlock.md)
- [An outgrown archiver stood still](bugs/an-outgrown-archiver-stood-still.md)
- [An overloaded instance without a mesh stayed for 10 s](bugs/an-overloaded-instance-without-a-mesh-stayed.md)
- [An undone write waited for a later lock](bugs/an-undone-write-waited-for-a-later-lock.md)
- [Any lack of room beside a large delete cost all slots](bugs/any-lack-of-room-beside-a-delete-cost-the-slots.md)
- [Backups counted on runs that they had not read](bugs/backups-counted-on-runs-that-they-had-not-read.md)
- [Backups ended at once without an instance](bugs/backups-ended-at-once-without-an-instance.md)
- [The births of runs had no level](bugs/births-had-no-level.md)
- [All blocks that end in their own CRC had one checksum](bugs/blocks-with-their-own-crc-had-one-sum.md)
- [A CALL under a row limit was answered at its first COMMIT](bugs/call-was-answered-at-its-first-commit.md)
- [A cancelled COPY shifted all later answers](bugs/cancelled-copy-shifted-all-answers.md)
- [A pipelined call began before the last had ended](bugs/chained-call-began-before-the-last-ended.md)
- [A portal lived on after it was closed](bugs/closed-portals-lived-on.md)
- [Commands that crossed, or were cut short](bugs/commands-that-crossed-or-were-cut-short.md)
- [A commit seemed to succeed after its savepoints were lost](bugs/commit-succeeded-without-its-savepoints.md)
- [`standby compare` missed a fresh patch](bugs/compare-missed-a-fresh-patch.md)
- [Copies of a type stayed as they were](bugs/copies-of-a-type-stayed-old.md)
- [Copies stayed on a dead disk, and `status` did not say so](bugs/copies-stayed-on-a-dead-disk.md)
- [Cursors showed later commits](bugs/cursors-showed-later-commits.md)
- [One role's dear calls took the hub](bugs/dear-calls-took-the-hub.md)
- [Debezium never finished a second copy](bugs/debezium-never-finished-a-second-copy.md)
- [DISCARD ALL was undone by a later error](bugs/discard-all-was-undone.md)
- [Each outage lengthened the next](bugs/each-outage-lengthened-the-next.md)
- [An error took the place of the answer to Close](bugs/error-took-the-place-of-a-close.md)
- [The examples called a booked payment refused](bugs/examples-refused-a-booked-payment.md)
- [A `ctid` from before `upgrade finalize` found no row](bugs/finalizing-changed-every-ctid.md)
- [Finalizing an upgrade split the locks of `postgres`](bugs/finalizing-split-the-locks-of-postgres.md)
- [FOR UPDATE locked other rows than it said](bugs/for-update-locked-other-rows.md)
- [A second run sent ParseComplete and its like again](bugs/framing-was-sent-twice.md)
- [Full disks gave up the copy at a lost site](bugs/full-disks-gave-up-the-copy-at-a-lost-site.md)
- [Going back found what it could not use](bugs/going-back-found-what-it-could-not-use.md)
- [Grouping sets merged two keys](bugs/grouping-sets-merged-two-keys.md)
- [Holds that were taken again used up a draft's runs](bugs/holds-taken-again-used-up-a-drafts-runs.md)
- [Identifiers fell after a promotion](bugs/identifiers-fell-after-a-promotion.md)
- [Innocent holders were ended with 25P03](bugs/innocent-holders-were-ended.md)
- [A whole block that timed out had ended](bugs/interrupted-block-had-ended.md)
- [A transaction with one snapshot saw later commits, or missed earlier ones](bugs/later-commits-in-one-snapshot.md)
- [Listeners heard nothing on slow disks](bugs/listeners-heard-nothing-on-slow-disks.md)
- [Listening again dropped notifications](bugs/listening-again-dropped-notifications.md)
- [After a transaction had written a table anew, its locks excluded nobody](bugs/locks-after-a-rewrite.md)
- [All logs filled up behind a silent instance](bugs/logs-filled-up-behind-a-silent-instance.md)
- [A request of thousands of short statements got 57P03 on a sound cluster](bugs/many-short-statements-were-overdue.md)
- [Monitoring said that all was well when it was not](bugs/monitors-said-well-when-it-was-not.md)
- [A notification was garbled](bugs/notification-was-garbled.md)
- [One of two equally slow mirrors went offline](bugs/one-of-two-slow-mirrors-went-offline.md)
- [One rotten bit cost the stream's files their sound copy too](bugs/one-rotten-bit-cost-the-spool-its-sound-copy.md)
- [One slow disk stopped all commits](bugs/one-slow-disk-stopped-all-commits.md)
- [One slow link set the pace of a whole recovery](bugs/one-slow-link-set-the-pace-of-a-recovery.md)
- [Ordinary commits filled a standby](bugs/ordinary-commits-filled-a-standby.md)
- [Floods on other channels still closed a listener](bugs/other-channels-still-closed-a-listener.md)
- [Overload collapsed the rate, for as long as it lasted](bugs/overload-collapsed-the-rate.md)
- [A pipelined COPY committed without its first rows](bugs/pipelined-copy-dropped-its-first-rows.md)
- [A portal that had a snapshot asked for another](bugs/portal-with-a-snapshot-asked-for-another.md)
- [Preparing a statement fixed the snapshot](bugs/preparing-fixed-the-snapshot.md)
- [Pruning a bucket ended a restore](bugs/pruning-a-bucket-ended-a-restore.md)
- [READ COMMITTED read one old snapshot for ever](bugs/read-committed-on-an-old-snapshot.md)
- [A READ COMMITTED transaction committed ahead of large work that came before it](bugs/read-committed-passes-a-bar.md)
- [Recovering instances evicted each other, or a join began their work again](bugs/recovering-instances-evicted-each-other.md)
- [A COMMIT that got an error was committed](bugs/refused-commit-was-committed.md)
- [Rows whose fields had different types were unequal](bugs/rows-of-different-types-were-unequal.md)
- [A savepoint turned the timeouts off](bugs/savepoint-turned-the-timeouts-off.md)
- [Secrets that everybody could read were used](bugs/secrets-that-everybody-could-read.md)
- [`setval(s, max(id))` went back over values that others had drawn](bugs/setval-from-an-old-snapshot.md)
- [Silent connections from a client's host pushed out its login](bugs/silent-connections-pushed-out-a-login.md)
- [Small faults of a promotion](bugs/small-faults-of-promotion.md)
- [Small silent differences](bugs/small-silent-differences.md)
- [Strangers got any number of handshakes](bugs/strangers-got-any-number-of-handshakes.md)
- [Text was read in the former encoding](bugs/text-was-read-in-the-former-encoding.md)
- [The clock ran back under a lock](bugs/the-clock-ran-back-under-a-lock.md)
- [The feed did not hear a slow client](bugs/the-feed-did-not-hear-a-slow-client.md)
- [The feed ignored its client's encoding](bugs/the-feed-ignored-its-clients-encoding.md)
- [The feed named rows otherwise than was asked](bugs/the-feed-named-rows-otherwise.md)
- [The pages' checker knew only one history](bugs/the-pages-checker-knew-one-history.md)
- [Three regressions at the ends of blocks](bugs/three-regressions-at-the-ends-of-blocks.md)
- [JDBC could not set a time](bugs/time-with-an-offset-was-refused.md)
- [A fetch that timed out skipped its rows](bugs/timed-out-fetch-skipped-its-rows.md)
- [The maintenance database shared locks and channels, and roles saw all objects](bugs/two-databases-shared-their-names.md)
- [Two outages passed for a late link](bugs/two-outages-passed-for-a-late-link.md)
- [Unrelated commits changed places when two clocks differed](bugs/unrelated-commits-changed-places-under-skewed-clocks.md)
- [Waiting for a table ended a session](bugs/waiting-for-a-table-ended-a-session.md)
- [What release 0.4 added could hide a table, or reach an instance that lacked it](bugs/what-0.4-added-met-older-schemas.md)
- [What the sum of writes and the promise of a level had missed](bugs/what-the-sum-and-the-promise-missed.md)
- [A call meant another function than in PostgreSQL](bugs/a-call-meant-another-overload.md)
- [A check passed rotten marks](bugs/a-check-passed-rotten-marks.md)
- [A crowd's calls all timed out](bugs/a-crowds-calls-all-timed-out.md)
- [A cursor that locks showed later rows](bugs/a-cursor-that-locks-showed-later-rows.md)
- [A demoted cluster claimed its successor's time](bugs/a-demoted-cluster-claimed-its-successors-time.md)
- [A draft yielded in a true deadlock for ever](bugs/a-draft-yielded-in-a-true-deadlock-for-ever.md)
- [A far standby got nothing](bugs/a-far-standby-got-nothing.md)
- [A late seat leaves a log in doubt](bugs/a-late-seat-leaves-a-log-in-doubt.md)
- [A migration repeated its deadlock over rows](bugs/a-migration-repeated-its-deadlock-over-rows.md)
- [A move took a misread for rot](bugs/a-move-took-a-misread-for-rot.md)
- [A portal outlived the savepoint that it was bound after](bugs/a-portal-outlived-its-savepoint.md)
- [A retried load ruined a standby](bugs/a-retried-load-ruined-a-standby.md)
- [A ring was discarded before it was collected](bugs/a-ring-was-discarded-before-it-was-collected.md)
- [A row was locked before the order, or before a view's filter](bugs/a-row-was-locked-before-its-order.md)
- [A standby counted on room that it lacked](bugs/a-standby-counted-on-room-that-it-lacked.md)
- [A string before `BETWEEN` or `IN` had the type of its first comparison](bugs/a-string-before-between-had-one-type.md)
- [A string beside a domain's value was not fitted to that domain](bugs/a-string-beside-a-domain-was-not-rounded.md)
- [A switchover left no primary](bugs/a-switchover-left-no-primary.md)
- [A thin `DELETE` on full disks got 54000](bugs/a-thin-delete-on-full-disks-got-54000.md)
- [An untrusted certificate was taken up](bugs/an-untrusted-certificate-was-taken-up.md)
- [`check` called a sound row bad](bugs/check-called-a-sound-row-bad.md)
- [Damaged marks kept every instance from starting](bugs/damaged-marks-kept-every-instance-from-starting.md)
- [Debezium skipped the rest of a table](bugs/debezium-skipped-the-rest-of-a-table.md)
- [Each instance went by its own clock](bugs/each-instance-went-by-its-own-clock.md)
- [Identifiers fell after repeated restores](bugs/identifiers-fell-after-repeated-restores.md)
- [Impostors could end a starting instance](bugs/impostors-ended-a-starting-instance.md)
- [Statements of large work missed earlier commits in `READ COMMITTED`](bugs/large-work-missed-earlier-commits.md)
- [`FOR KEY SHARE` in large work gave a deleted row](bugs/large-work-shared-a-deleted-rows-key.md)
- [New tables filled a standby](bugs/new-tables-filled-a-standby.md)
- [Open transactions passed the door under overload](bugs/open-transactions-passed-the-door.md)
- [Portals that end too soon (open)](bugs/portals-that-end-too-soon.md)
- [40001 without a conflict](bugs/refusals-without-a-conflict.md)
- [Takeovers filled the spool](bugs/takeovers-filled-the-spool.md)
- [The administrator's password was not normalized](bugs/the-administrators-password-was-not-normalized.md)
- [A domain was passed within arrays and rows](bugs/a-domain-was-passed-within-arrays-and-rows.md)
- [A far command could not switch over](bugs/a-far-command-could-not-switch-over.md)
- [A function's whole row was one column in `FROM`](bugs/a-functions-whole-row-was-one-column.md)
- [A lone survivor went by its wrong clock](bugs/a-lone-survivor-went-by-its-wrong-clock.md)
- [A mixed cluster sent bytes of another type than it had described](bugs/a-mixed-cluster-misdescribed-results.md)
- [A position of another history can pass, by coincidence](bugs/a-position-of-another-history-can-pass.md)
- [A replay took back what `ROLLBACK TO` had let go](bugs/a-replay-took-back-what-was-undone.md)
- [A resync overwrote a last copy that read as zeros](bugs/a-resync-overwrote-misread-zeros.md)
- [A routine that found no row failed a `NOT NULL` domain](bugs/a-routine-that-found-no-row-failed-a-domain.md)
- [A slot was changed although its command was refused](bugs/a-slot-was-changed-although-it-was-refused.md)
- [A vote disk that was too small stopped all mending](bugs/a-small-vote-disk-stopped-all-mending.md)
- [A whole update of all rows does not give way (open)](bugs/a-whole-update-does-not-give-way.md)
- [An advisory lock costs a report its snapshot (open)](bugs/an-advisory-lock-costs-a-report-its-snapshot.md)
- [An expired certificate hid its issuer](bugs/an-expired-certificate-hid-its-issuer.md)
- [Any certificate of the authority passed for a caller's](bugs/any-certificate-passed-for-a-callers.md)
- [Debezium's first copy kept deleted rows](bugs/debeziums-first-copy-kept-deleted-rows.md)
- [`IN` compared a cast row as a whole](bugs/in-compared-a-cast-row-as-a-whole.md)
- [Long calls on one row fought](bugs/long-calls-on-one-row-fought.md)
- [`NOWAIT` gave an old row as locked](bugs/nowait-gave-an-old-row-as-locked.md)
- [Overwriting a table in key order doubles it](bugs/overwriting-in-key-order-doubles-a-table.md)
- [Payments wait for a whole change of many rows (open)](bugs/payments-wait-for-a-whole-change.md)
- [Rare passwords were prepared otherwise than by libpq](bugs/rare-passwords-were-prepared-otherwise.md)
- [Retired rows stayed in leaves](bugs/retired-rows-stayed-in-leaves.md)
- [`SET CONSTRAINTS` fixed the snapshot](bugs/set-constraints-fixed-the-snapshot.md)
- [`status` made up a dead disk's counts](bugs/status-made-up-a-dead-disks-counts.md)
- [The bench dropped a real ledger](bugs/the-bench-dropped-a-real-ledger.md)
- [The renewal of old sums ended at a restart](bugs/the-renewal-of-sums-ended-at-a-restart.md)
- [Attempts on the limits of disks and sites, which failed](decisions/attempts-on-the-limits-of-disks-and-sites.md)
- [Two leads on hubs](checks/two-leads-on-hubs.md)

## Decisions, checks and bugs of 0.6.0

- [800. Votes in three failure groups](decisions/800-votes-in-three-failure-groups.md)
- [801. Naming an old database](decisions/801-naming-an-old-database.md)
- [Where an upgrade with a stop ends](decisions/810-where-an-upgrade-with-a-stop-ends.md)
- [The level of a restore](decisions/811-the-level-of-a-restore.md)
- [The steady time runs on the raw clock](decisions/820-the-raw-clock.md)
- [The vote disks tell the time](decisions/821-the-vote-disks-tell-the-time.md)
- [Identifiers rise within one history](decisions/822-identifiers-of-one-history.md)
- [No behaviour by a client's name](decisions/830-no-behaviour-by-a-clients-name.md)
- [A slot knows what it has sent](decisions/831-a-slot-knows-what-it-has-sent.md)
- [840. Large work in the feed's order](decisions/840-large-work-in-the-feeds-order.md)
- [841. PostgreSQL judges serializability](decisions/841-postgresql-judges-serializability.md)
- [Stored definitions keep their meaning, and new ones may not have a second](decisions/850-stored-definitions-keep-their-meaning.md)
- [`xid8` is a type of its own](decisions/851-xid8-is-a-type.md)
- [860. A session logs its own statements, by the batch](decisions/860-logging-statements.md)
- [861. A database has an extension if it has created it, or calls it](decisions/861-extensions-in-a-dump.md)
- [862. What may be accepted without an effect](decisions/862-what-may-have-no-effect.md)
- [One state machine for running a transaction again](decisions/870-one-state-machine-for-retries.md)
- [Commits tell snapshots of deleted rows](decisions/880-commits-tell-snapshots-of-deleted-rows.md)
- [A query that may pause reads frugally](decisions/881-a-query-that-may-pause-reads-frugally.md)
- [One policy for flushes, merges and the throttle](decisions/885-one-policy-for-flushes-merges-and-the-throttle.md)
- [The standstills were a full log](decisions/920-the-standstills-were-a-full-log.md)
- [A failover as one timed sequence](decisions/890-a-failover-as-timed-stages.md)
- [Links of limited speed, and a budget for each stage](decisions/891-narrow-links-and-budgets.md)
- [Twenty ledgers, half of them held back](decisions/895-twenty-ledgers.md)
- [Rising keys in the bench](decisions/896-rising-keys-in-the-bench.md)
- [898. A statement is counted at its origin, in a table of its thread](decisions/898-statements-are-counted-at-their-origin.md)
- [910. Lending a session to the hub](decisions/910-lending-a-session.md)
- [911. What else leaves the fast path](decisions/911-what-leaves-the-fast-path.md)
- [912. The hub was not made cheaper](decisions/912-the-hub-was-not-made-cheaper.md)
- [1000. Calls on a hot row read each other's writes](decisions/1000-speculative-reads.md)
- [913. A crowd must dissolve by itself](decisions/913-a-crowd-must-dissolve.md)
- [950. Spills of before-images are merged in tiers](decisions/950-spills-are-merged-in-tiers.md)
- [951. The disks of a lost host are repaired at once](decisions/951-a-lost-host-is-repaired-at-once.md)
- [952. A check is dealt out in parts](decisions/952-a-check-in-parts.md)
- [953. Readers guess the leaves that their parents lack](decisions/953-readers-guess-unlisted-leaves.md)
- [954. Loading, and a standby, for terabytes](decisions/954-loading-and-copying-terabytes.md)
- [930. The proof of membership runs beside an open transaction's work](decisions/930-the-proof-runs-beside-the-work.md)
- [931. Threads for open transactions, and what stands in their way](decisions/931-threads-for-open-transactions.md)
- [932. Intents: a query waits for the row that it will update](decisions/932-intents.md)
- [1080. A long snapshot has replicas of the others' before-images](decisions/1080-replicas-of-before-images.md)
- [1081. The hub commits changes of the catalog](decisions/1081-the-hub-commits-changes-of-the-catalog.md)
- [Changed tests of 0.6.0: replicas of before-images](checks/changed-tests-0.6.0-replicas.md)
- [960. A look-up in the catalog describes one object](decisions/960-catalog-look-ups.md)
- [961. Regular expressions](decisions/961-regular-expressions.md)
- [962. A statement's time and text](decisions/962-a-statements-time-and-text.md)
- [Tests that changed when refusals were lifted](checks/changed-tests-0.6.0-blockers.md)
- [An independent review of the new SQL, deferred inserts, clocks and ports](checks/new-sql-and-ports-0.6.0.md)
- [970. Where a slew leaves the time open, wait or refuse](decisions/970-doubt-rather-than-guess-the-time.md)
- [971. A port that leads to the hub](decisions/971-a-port-that-leads-to-the-hub.md)
- [972. One address, and clients that notice a loss of power](decisions/972-one-address.md)
- [1140. The last known wrong answers](decisions/1140-values-without-their-types.md)
- [1141. The outcome of a transaction whose client was shown its identifier](decisions/1141-the-outcome-of-a-shown-transaction.md)
- [973. Moving in while the source runs](decisions/973-moving-in-while-it-runs.md)
- [Twelve planes, where memory is spare](decisions/980-twelve-planes.md)
- [1020. Packing the rows of a log by column](decisions/1020-packing-rows-by-column.md)
- [1021. Thrifty merges](decisions/1021-thrifty-merges.md)
- [What loads between machines waited for](decisions/1160-loads-between-machines.md)
- [What makes the bad seconds on a history](decisions/1170-what-makes-the-bad-seconds-on-a-history.md)
- [1210. Short moves share a pipeline](decisions/1210-short-moves-share-a-pipeline.md)
- [1211. Filters are loaded with as many reads as the readers have](decisions/1211-filters-keep-up-with-readers.md)
- [1212. What reports and its own clients cost the hub](decisions/1212-what-reports-and-clients-cost-the-hub.md)
- [900. What has run decides where work goes](decisions/900-what-has-run-decides-where-work-goes.md)
- [1100. The hub is never blamed for a fight](decisions/1100-the-hub-is-never-blamed-for-a-fight.md)
- [1400. Warm spares are filled from the disks, and stand in with what they have](decisions/1400-spares-are-filled-from-the-disks.md)
- [1401. Lost pages are passed on to the home that uses them](decisions/1401-lost-pages-are-passed-on.md), measured [on separate machines](checks/a-hub-that-is-never-cold.md)
- [A half-filled warm spare was thrown away](bugs/a-half-filled-spare-was-thrown-away.md)
- [1230. Only pages that leave just after they came count as a fight](decisions/1230-only-brief-stays-count-as-a-fight.md), found by [sixteen instances against four](checks/sixteen-against-four.md)
- [1410. Threads beyond a share, and the suspects of the bad seconds taken away](decisions/1410-threads-beyond-a-share.md)
- [1420. A payment that crosses runs at its busiest leaf](decisions/1420-crossing-payments-run-at-their-busiest-leaf.md)
- [1421. Spreading must pay, and come to rest](decisions/1421-spreading-must-pay-and-come-to-rest.md)
- [Where the time of many tenants goes](checks/many-tenants.md)
- [1101. Homes read their own runs](decisions/1101-homes-read-their-own-runs.md)
- [1102. Freed pages stay with their home](decisions/1102-freed-pages-stay-with-their-home.md)
- [1103. The log's wait was not shortened](decisions/1103-the-logs-wait-was-not-shortened.md)
- [933. Inserts that are deferred with their updates](decisions/933-deferred-inserts.md)
- [940. Repairs leave the heir's link to the payments](decisions/940-repairs-leave-the-link-to-payments.md)
- [941. A slow pair's pages are off-loaded](decisions/941-a-slow-pairs-pages-are-off-loaded.md)
- [942. A shorter failover, and a standby without room for its pages](decisions/942-a-shorter-failover.md)
- [1040. Why open transactions were slow: sleeping threads and one mutex](decisions/1040-why-open-transactions-were-slow.md)
- [1041. A round asks the quickest majority](decisions/1041-a-round-asks-the-quickest-majority.md)
- [1060. An heir takes its copies at once](decisions/1060-an-heir-takes-its-copies-at-once.md)
- [1061. A slow pair that votes, or barely moves](decisions/1061-a-slow-pair-that-votes-or-barely-moves.md)
- [1062. Members that are loading, cold or split](decisions/1062-busy-cold-and-split-members.md)
- [Changed tests of 0.6.0: slow pairs](checks/changed-tests-0.6.0-slow-pairs.md)
- [901. Locks follow their sole user](decisions/901-locks-follow-their-sole-user.md)
- [1120. Roles own things](decisions/1120-roles-own-things.md)
- [Changed tests of 0.6.0: backups](checks/changed-tests-0.6.0-backup.md)
- [Tests of clocks that changed for 0.6.0](checks/changed-tests-0.6.0-clocks.md)
- [Tests of disks that were changed for 0.6.0](checks/changed-tests-0.6.0-disks.md)
- [Tests of the feed that changed for 0.6.0](checks/changed-tests-0.6.0-feed.md)
- [Tests that changed with what was accepted and ignored](checks/changed-tests-0.6.0-ignored.md)
- [Tests that changed when levels 3 and 4 were no longer served](checks/changed-tests-0.6.0-levels.md)
- [Changed tests of the feed's order](checks/changed-tests-0.6.0-order.md)
- [Tests of SQL that changed in 0.6.0](checks/changed-tests-0.6.0-sql.md)
- [An independent test of 0.6.0: the operator's tools and the disks](checks/independent-test-0.6.0-disks.md)
- [An independent test of the feed, slots and time for 0.6.0](checks/independent-test-0.6.0-feed.md)
- [An independent review of lent sessions and of routing](checks/independent-test-0.6.0-payments.md)
- [An independent test of SQL for 0.6.0](checks/independent-test-0.6.0-sql.md)
- [The roll from 0.5.0, on real processes](checks/roll-from-0.5.0.md)
- [What the first fixes of 0.6.0 cost](checks/what-the-fixes-of-0.6.0-cost.md)
- [An independent review of `conclave import`](checks/review-of-import.md)
- [A client's name could overdraw an account](bugs/a-clients-name-could-overdraw-an-account.md)
- [A domain was lost through records, subscripts and `lag`](bugs/a-domain-was-lost-through-records-and-subscripts.md)
- [A first query got 42P01 for a table that exists](bugs/a-first-query-missed-a-new-table.md)
- [A handler caught overflows that PostgreSQL does not have](bugs/a-handler-caught-an-overflow-of-our-own.md)
- [A cursor that locks took a key for a row](bugs/a-locking-cursor-took-a-key-for-a-row.md)
- [A plain restore left out the archive](bugs/a-plain-restore-left-out-the-archive.md)
- [A column's new type changed a view or a default that used the table's row type](bugs/a-retyped-column-changed-a-stored-text.md)
- [PL/pgSQL rounded the rows that it returned](bugs/a-routines-result-was-rounded.md)
- [A slewed clock swaps commits](bugs/a-slewed-clock-swaps-commits.md)
- [A restore to a time was wrong or refused while NTP slewed a whole cluster](bugs/a-slewed-machine-misdates-a-restore.md)
- [A vote without room held up all mending](bugs/a-vote-without-room-held-up-all-mending.md)
- [Settings, grants and options were accepted, and did nothing](bugs/accepted-and-ignored.md)
- [An array beside an array of a domain was neither rounded nor checked](bugs/an-array-beside-an-array-of-a-domain.md)
- [An effect outside the transaction was denied](bugs/an-effect-outside-the-transaction-was-denied.md)
- [An untouched seat kept a log from being sealed](bugs/an-untouched-seat-kept-a-log-from-being-sealed.md)
- [Crowds of unlocks and of surveys](bugs/crowds-of-unlocks-and-of-surveys.md)
- [Direct I/O that went through the cache](bugs/direct-io-that-went-through-the-cache.md)
- [The feed sent a total after rows that it had not counted](bugs/feed-swaps-a-total-and-its-rows.md)
- [The faults of 0.4.1 remained until an upgrade was final](bugs/old-faults-until-an-upgrade-was-final.md)
- [One wrong clock of two](bugs/one-wrong-clock-of-two.md)
- [Open cursors outgrew a role's memory](bugs/open-cursors-outgrew-a-roles-memory.md)
- [The stricter rules for results and for `xid8` rejected valid programs](bugs/stricter-results-rejected-valid-routines.md)
- [What S3 and systemd do not promise](bugs/what-s3-and-systemd-do-not-promise.md)
- [Changed tests of 0.6.0: reports beside unposted splits](checks/changed-tests-0.6.0-reports.md)
- [An independent review of spills, repair, checks and loads](checks/independent-review-of-scale-0.6.0.md)
- [An independent review of open transactions: early proofs and intents](checks/review-of-open-transactions.md)
- [An independent review of polling, smaller rounds and replicas of before-images](checks/review-of-polling-and-replicas.md)
- [An independent review of suspended votes, withdrawn writes, heirs, splits and loads](checks/review-of-suspended-votes-and-splits.md)
- [Changed tests of 0.6.0: sustained writes](checks/changed-tests-0.6.0-writes.md)
- [Changed tests of 0.6.0: homes and locks](checks/changed-tests-0.6.0-homes.md)
- [An independent review of dense logs, homes and moving locks](checks/review-of-dense-logs-and-homes.md)
- [An independent review: the record, and the roll from 0.5.0](checks/record-and-roll-of-0.6.0.md)
- [An independent review of changes of the catalog that the hub commits](checks/review-of-changes-of-the-catalog.md)
- [An independent reading of late changes](checks/late-changes-0.6.0.md)
- [An independent test of the clients' record, before 0.6.0](checks/record-of-0.6.0-first-fixes.md)
- [An independent test of the clients' record, after the last fixes of 0.6.0](checks/record-of-0.6.0-last-fixes.md)
- [An independent test of the clients' record, on the release of 0.6.0](checks/record-of-0.6.0.md)
- [The release of 0.6.0: fixtures, the roll from 0.5.0, and installations](checks/release-of-0.6.0.md)
- [An independent review of off-loading, the shorter failover and longer logs](checks/review-of-off-loading-and-long-logs.md)
- [An independent review of owners, groups and privileges](checks/review-of-roles.md)
- [An independent review of speculative reads](checks/review-of-speculative-reads.md)
- [A second reading of the last fixes of 0.6.0](checks/second-reading-0.6.0.md)
- [An independent review of `pg_xact_status`, audit lines and the last wrong answers](checks/review-of-outcomes-and-audit-lines.md)
- [A newcomer and the manual](checks/a-newcomer-and-the-manual.md)
- [An independent review of the last changes of 0.6.0](checks/review-of-the-last-changes-0.6.0.md)
- [1200. A deadlock beside a restless waiter](decisions/1200-the-oldest-cycle.md)
- [An afternoon before an offset was stored as another moment](bugs/afternoon-before-an-offset.md)
- [An empty file matched any header](bugs/an-empty-file-matched-any-header.md)
- [Stored patterns changed their meaning in an upgrade](bugs/stored-patterns-changed-their-meaning.md)
- [Functions with the name of a type lost their calls](bugs/functions-named-like-types.md)
- [At level 5, definitions were stored that 0.5.0 cannot use](bugs/level-5-stored-what-0.5-cannot-use.md)
- [Cursors that lock starved until the upgrade was finalized](bugs/locking-cursors-starved-at-level-5.md)
- [Indexes that PostgreSQL refuses, and two wrong codes](bugs/indexes-that-postgresql-refuses.md)
- [1360. A lock that is later than the snapshot](decisions/1360-a-lock-that-is-later-than-the-snapshot.md)
- [A closing under a row lock missed earlier entries](bugs/closing-missed-earlier-entries.md)
- [A reserved block was handed out twice](bugs/a-stored-draw-lost-its-reservation.md)
- [Small faults of cursors, locks and sequences](bugs/small-faults-of-cursors-locks-and-sequences.md)
- [1340. A stored text is read as by the release of the cluster's level](decisions/1340-the-reading-of-a-stored-text.md)
- [1341. The listed differences that can change rows](decisions/1341-listed-differences-that-can-change-rows.md)
- [An array's name, a table's name and a hint were wrong](bugs/three-wrong-names.md)
- [1201. What `ACCESS SHARE` holds up](decisions/1201-what-access-share-holds-up.md)
- [Four small differences and dangers](bugs/four-last-differences.md)
- [Earlier releases' bugs, tried on 0.6.0](checks/old-bugs-0.6.0.md)
- [Changed tests of 0.6.0: deadlocks](checks/changed-tests-0.6.0-deadlocks.md)
- [1180. Batches that draw take turns](decisions/1180-batches-that-draw.md)
- [1181. A procedure's last `COMMIT` runs on the hub](decisions/1181-a-last-commit.md)
- [An independent review of last commits and drawing batches](checks/review-of-last-commits-and-drawing-batches.md)
- [1310. Every exit checks that its run was summed](decisions/1310-every-exit-checks-the-sum.md)
- [1311. One gate for what no rollback undoes](decisions/1311-one-gate-for-outside-effects.md)
- [A statement that was answered committed other rows](bugs/answered-statements-committed-other-rows.md)
- [Own rows showed a later commit](bugs/own-rows-showed-a-later-commit.md)
- [Lost attempts had effects](bugs/lost-attempts-had-effects.md)
- [A batch had one statement time](bugs/a-batch-had-one-statement-time.md)
- [A snapshot missed a table, and `LOCK` found a dropped one](bugs/names-of-an-old-catalog.md)
- [Noted locks had the wrong timeout](bugs/noted-locks-had-the-wrong-timeout.md)
- [A second cycle failed an open transaction](bugs/a-second-cycle-failed-an-open-transaction.md)
- [A `Parse` let a cursor show a later commit](bugs/a-parse-let-a-cursor-show-a-later-commit.md)
- [Renumbered rows committed under each other's keys](bugs/moved-keys-traded-places.md)
- [A hub of 0.6.0 committed other rows for a new instance](bugs/an-old-hub-committed-other-rows.md)
- [A run that met no conflict spent the timeout](bugs/a-rerun-spent-the-timeout.md)
- [Two releases disagreed on an undone deferral](bugs/releases-disagreed-on-an-undone-deferral.md)
- [A new column was taken for a missing table or type](bugs/a-new-column-was-taken-for-a-missing-table.md)
- [Changed tests of 0.7.0: replays](checks/changed-tests-0.7.0-replays.md)
- [The audit of 0.6.0](checks/audit-of-0.6.0.md)
- [Changed tests of 0.6.0: the audit](checks/changed-tests-0.6.0-audit.md)
- [The ten held-back ledgers](checks/held-back-ledgers.md)
- [1330. What a switch proves](decisions/1330-what-a-switch-proves.md)
- [1331. A stream that confirms nothing](decisions/1331-a-stream-that-confirms-nothing.md)
- [1332. A stamp of the catalogs](decisions/1332-a-stamp-of-the-catalogs.md)
- [The switch stopped the writers without a bound](bugs/import-stopped-writers-without-bound.md)
- [The import left out what no dump shows](bugs/import-left-out-what-no-dump-shows.md)
- [The import said "Switched" of sides that differed](bugs/import-switched-without-proof.md)
- [The import held up its source](bugs/import-as-a-synchronous-standby.md)
- [The import's check omitted differences](bugs/import-check-and-way-back.md)
- [Changed tests of 0.7.0: the import](checks/changed-tests-0.7.0-import.md)
- [One value cost the whole import](bugs/import-begins-again.md)
- [1320. What is bound is authorized, by its type](decisions/1320-what-is-bound-is-authorized.md)
- [1321. The weight of a definition](decisions/1321-the-weight-of-a-definition.md)

## Decisions, checks and bugs of 0.7.0

- [1350. A commit waits until the others' clocks are beyond it](decisions/1350-a-floor-of-the-steady-time.md)
- [A new hub gave its role to a member that had none of the pages](bugs/the-heir-gave-the-hub-away.md)
- [A report that had been given up read on, without its retired rows](bugs/a-report-forgot-that-it-was-too-old.md)
- [An idle report stalled a purge on full disks](bugs/commits-waited-for-a-spill-that-could-not-come.md)
- [The feed swapped commits where the mesh was slower than a commit](bugs/slow-links-swapped-commits-in-the-feed.md)
- [A summary of a busy table got 40001 every time](bugs/a-summary-never-committed.md)
- [A snapshot's lookups made a round trip each, also under a table lock](bugs/a-round-trip-for-each-row-of-a-snapshot.md)
- [An archive and a standby stopped copying, and `status` said that all was well](bugs/commands-lost-a-cluster-that-had-moved.md)
- [`status` with an old key called a live cluster down](bugs/a-refused-key-passed-for-a-dead-cluster.md)
- [An opened site refused every `disks` command](bugs/an-opened-site-refused-all-disk-commands.md)
- [`check` passed damage, and reported damage that was not there](bugs/check-said-more-and-less-than-was-true.md)
- [A restore aborted on disks that held an unfinished one of a later level](bugs/a-restore-of-an-earlier-level-aborted.md)
- [Changed tests of 0.7.0: snapshots and the configuration](checks/changed-tests-0.7.0-snapshots.md)
- [A site that had lost data took the other site's disks offline](bugs/a-site-without-all-data-spoiled-the-other.md)
- [`standby promote` without its flag made a second primary](bugs/a-question-promoted-a-cluster.md)
- [A narrow link stopped a standby for good](bugs/a-narrow-link-stopped-the-standby.md)
- [One wrong clock aged every session in `pg_stat_activity`](bugs/a-wrong-clock-aged-every-session.md)
- [A machine whose clocks had all stood still dated its commits too early](bugs/a-paused-guest-backdated-commits.md)
- [A `standby create` that was refused ruined the standby](bugs/a-refused-create-ruined-the-standby.md)
- [Instances that started together kept different times](bugs/instances-that-started-together-kept-two-times.md)
- [A `COPY` on filling disks got 40001](bugs/a-copy-on-full-disks-got-40001.md)
- [Files of credentials were misread](bugs/files-of-credentials-were-misread.md)
- [Open: back-office work that blocks payments, or waits out of turn](bugs/open-back-office-work-that-waits-or-blocks.md)
- [Open: reports that get 40001 when an instance goes](bugs/open-reports-that-end-too-early.md)
- [Open: stalls behind slow disks and on saturated machines](bugs/open-stalls-behind-slow-disks-and-links.md)
- [Open: two small faults of the standby and of restores](bugs/open-small-faults-of-the-standby-and-restores.md)
- [Independent tests of 0.6.0: sites, clients and the standby](checks/independent-tests-of-sites-clients-and-the-standby.md)
- [1300. When a vote slot counts](decisions/1300-when-a-vote-slot-counts.md)
- [Vote disks counted before they had the logs](bugs/vote-disks-counted-before-they-had-the-logs.md)
- [A wiped header brought back a history that was given up](bugs/a-wiped-header-brought-back-a-history.md)
- [A vote left a site that was back](bugs/a-vote-left-a-site-that-was-back.md)
- [A smaller device, and an interrupted `instances add`](bugs/a-smaller-device-and-an-interrupted-add.md)
- [Changed tests of 0.7.0: vote slots and rings](checks/changed-tests-0.7.0-rings.md)
- [What a test of the fixes for locks and sequences found](bugs/what-a-test-of-the-lock-fixes-found.md)
- [What a test of the fix for vote disks found](bugs/what-a-test-of-the-vote-disk-fixes-found.md)
- [What the whole suite found after the first fixes of 0.7.0](checks/what-the-whole-suite-found-0.7.0.md)
- [What the first fixes of 0.7.0 cost](checks/what-the-fixes-of-0.7.0-cost.md)
- [Speed beside 0.6.0, before the new profile](checks/speed-before-the-profile-of-0.7.0.md)
- [What a test of the fixes for roles found](bugs/what-a-test-of-the-role-fixes-found.md)
- [A second reading of the tests that were changed last for 0.7.0](checks/second-reading-0.7.0.md)
- [An old control node's silence passed for proof of the logs](bugs/an-old-control-node-vouched-for-blank-votes.md)
- [A deferred update committed another key, or another row](bugs/a-deferred-update-committed-another-key.md)
- [A default's draw dropped a reservation, and a draw failed a later look](bugs/a-default-dropped-a-reservation.md)
- [A routine took its caller's table, and its caller's settings](bugs/a-routine-took-its-callers-table-and-settings.md)
- [Running routines were not charged, and one role used up the types of all](bugs/running-routines-and-types-were-nobodys.md)
- [Padding hid a role's values from `log_statement`](bugs/padding-hid-values-from-the-log.md)
- [A write to the cluster passed the import's switch](bugs/a-write-to-the-cluster-passed-the-switch.md)
- [1461. What is left of a paused guest](decisions/1461-what-is-left-of-a-paused-guest.md)
- [Open: a role's hold on the feed, and a repair beside an open load](bugs/open-holds-on-the-feed-and-on-a-repair.md)
- [1460. What a `setval` goes on from](decisions/1460-what-a-setval-goes-on-from.md)
- [Changed tests of 0.7.0: the import's guard, the statement log and roles](checks/changed-tests-0.7.0-holes.md)
- [1430. A run takes its row locks first](decisions/1430-a-run-takes-its-row-locks-first.md)
- [1431. A retry locks keys, and not their table](decisions/1431-a-retry-locks-keys.md)
- [1432. Waiters take turns at the lock master](decisions/1432-waiters-take-turns.md)
- [A long query missed a row lock's last holders](bugs/a-long-query-missed-a-locks-last-holders.md)
- [One quiet row and a long query stopped all payments](bugs/one-row-and-a-long-query-stopped-payments.md)
- [Waiters were served in no order](bugs/waiters-were-served-in-no-order.md)
- [A commit waited for the writers of a table whose change was undone](bugs/a-commit-waited-for-an-undone-change.md)
- [Changed tests of 0.7.0: retries and waiters](checks/changed-tests-0.7.0-retries.md)
- [1450. Marks and metadata pass suspended vote slots](decisions/1450-marks-pass-suspended-vote-slots.md)
- [A resync of an off-load file lost a page](bugs/a-resync-of-an-off-load-file-lost-a-page.md)
- [Slow pairs stopped all payments, and had healthy instances evicted](bugs/slow-pairs-stopped-all-payments.md)
- [A lossy link between sites stopped payments](bugs/a-lossy-link-between-sites-stopped-payments.md)
- [The rule for slow members hit the wrong ones](bugs/the-rule-for-slow-members-hit-the-wrong-ones.md)
- [The throttle let in more than slow disks flush](bugs/the-throttle-let-in-more-than-slow-disks-flush.md)
- [Changed tests of 0.7.0: slow disks](checks/changed-tests-0.7.0-slow.md)
- [1440. Changes of the catalog are numbered at their commit](decisions/1440-changes-of-the-catalog-are-numbered-at-their-commit.md)
- [1441. A rescan hashes its rows once that pays](decisions/1441-a-rescan-hashes-its-rows.md)
- [Changes of the schema starved each other](bugs/changes-of-the-schema-starved-each-other.md)
- [Removing duplicates compared every pair of rows](bugs/removing-duplicates-compared-every-pair.md)
- [A change of an enum wrote all that used it](bugs/a-change-of-an-enum-wrote-all-that-used-it.md)
- [Changed tests of 0.7.0: the catalog and the planner](checks/changed-tests-0.7.0-catalog.md)
