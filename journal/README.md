# The journal

One entry for each key decision: the problem, the options and their numbers, and the wrong guesses.

## Glossary

Entries stay as they were written, and many use words that the code has since given up.

| in older entries | now |
|---|---|
| busy, quiet (rows, leaves, transactions) | hot, cold |
| understudy, principal | standby, primary |
| shadow (of a page), study, cue | standby copy, `Replica`, `LogStatus` |
| detour, siding | hedged write, hedge log (its file is still `db/sidings-N`) |
| director, share | lock master, partition |
| census | of locks: lock reconfiguration; of hot rows: `HeatMap`; of extents: `Distribution` |
| log position | LSN (`Lsn`) |
| hints, a hint | the inner-node cache, a cached node |
| keeper | of a page: `Interest`; of the logs: `Registrar`; of old rows: `BeforeImageWriter`; of a row's queue: master |
| ticket | at a disk: `Admission`; of a mirrored write: `TrackedWrite`; in the lobby: `Seat`; of a borrower: `OpenLoan`; of forwarded work: `RequestId` |
| gather | a checkpoint's pages: coalesce; a log's blocks or a client's messages: batch; a status: collect; at a cold start: `founding_wait`. It is kept only for sending work to the hub |
| happen | validate and apply |
| errand; guest, visit | forwarded transaction; remote session |
| old rows | before-images |
| foresee, footprint | predict, access set |
| long value | overflow value |
| lease, lessor, tenant | removed; see [113](113-removing-leases.md) |
| `pages::Instance` | split; see [114](114-splitting-the-page-layer.md) |

## Foundations

- [01. What production clusters do, and what Conclave takes from them](01-prior-art.md)
- [02. How an instance uses its cores](02-runtime.md)
- [03. The simulator](03-simulator.md)
- [04. Messages between instances](04-mesh.md)

## Disks, processes and operations

- [10. The disk server: what it promises, and where the queue lives](10-disk-server.md)
- [11. Reaching the device: io_uring or threads](11-disk-io-engine.md)
- [12. Connections, local processes and the testbed](12-connections-and-processes.md)
- [13. Where a request's time goes](13-where-the-time-goes.md)
- [14. Metrics, formats, and following our own guide](14-deploying.md)

## Membership

- [20. Deciding an epoch when vote disks can forget](20-deciding-epochs.md)
- [21. Settling an epoch, and recognising an old disk](21-settling-and-stamps.md)
- [22. When to evict, and whom](22-when-to-evict.md)
- [23. Confirming membership for every read](23-confirming-membership.md)
- [24. Moving a vote](24-moving-a-vote.md)
- [25. Draining: off duty first, then the pages, then the door](25-draining.md)
- [26. Answering a blocked request in time](26-answering-in-time.md)

## The storage manager

- [30. Extent maps are stripes, so all metadata is small](30-extent-maps-and-the-metadata-log.md)
- [31. Resync: dirty maps in memory, and copies that take no lock](31-resync.md)
- [32. Plain files take turns; database files do not](32-plain-files-and-quarantine.md)
- [33. Damage that looked sound](33-damage-that-looked-sound.md)
- [34. Moving data while it is written](34-moving-data.md)
- [35. An independent review of disk, cluster, storage and redo](35-review-of-the-lower-layers.md)
- [36. One disk more or fewer, when disks come in pairs](36-one-disk-more-or-fewer.md)

## Redo, locks and recovery

- [40. Redo: rings, and finding the end of a dead log](40-redo-rings.md)
- [41. Group commit: when to write](41-group-commit.md)
- [42. A third copy of the logs](42-a-third-copy-of-the-logs.md)
- [43. Writing round a slow disk](43-sidings.md)
- [44. Global locks: one owner, one operation at a time, and a census for whatever is in doubt](44-global-locks.md)
- [45. Keeping pages for a transaction: ages, patience and cohorts](45-claims.md)
- [46. Checkpoints: rounds that close, and neighbours gathered from their owners](46-checkpoints.md)
- [47. Recovery: share the reading, open the pages at once, rebuild on demand](47-recovery.md)
- [114. Giving the page layer's state owners](114-splitting-the-page-layer.md)
- [48. The scrub, a faster check, and fewer full resyncs](48-the-scrub.md)
- [49. The hub's understudy](49-the-understudy.md)

## Backups, large data and trees

- [50. Backup: a fuzzy copy, all the redo, and one instant](50-backup.md)
- [51. Long reports: spilling old rows into trees](51-spilling-old-rows.md)
- [52. Leasing quiet leaves to the hub](52-leasing-quiet-leaves.md)
- [113. Removing leases](113-removing-leases.md)
- [117. One rule for where a transaction runs](117-one-rule-for-placement.md)
- [137. One catalog for each instance](137-one-catalog-for-each-instance.md)
- [138. 138. A catalog for tools](138-a-catalog-for-tools.md)
- [53. Loading in parallel](53-loading-in-parallel.md)
- [150. Immutable runs under a delta that is flushed in place](150-runs-under-a-delta.md)
- [148. What a run is made of, and who gets the memory](148-the-format-and-memory-of-runs.md)
- [149. Flushing without holding up payments](149-flushes-beside-payments.md)
- [55. Finding a leaf without locking the way to it](55-finding-leaves.md)
- [56. Page layout, splits and their redo](56-page-layout-and-splits.md)
- [57. Free pages: the page is the truth, the lists are hints](57-free-pages.md)

## Transactions, and real machines

- [60. Transactions check their reads at commit, by value](60-optimistic-commits.md)
- [61. Snapshots keep old rows in memory, on the instance that replaced them](61-snapshots.md)
- [62. Finding busy rows, and what goes to the hub](62-finding-busy-rows.md)
- [63. Learning the outcome of forwarded work](63-outcomes-of-forwarded-work.md)
- [64. What real machines showed](64-real-machines.md)
- [67. Interactive transactions on busy rows](67-interactive-transactions.md)
- [68. Ten times the caches](68-ten-times-the-caches.md)
- [69. Scenario 1 on real machines](69-saturation-on-real-machines.md)
- [171. Clients that lock in order are not asked to try again](171-deferred-places.md)

## SQL

- [70. A parser of our own, and lifting literals](70-parser.md)
- [71. Values, decimals and their encodings](71-values.md)
- [72. Our own loop for the client protocol](72-wire.md)
- [73. A transaction is a script, and its answers are one stream](73-one-loop-for-three-forms.md)
- [74. One flat frame, and expressions that never wait](74-frames-and-tasks.md)
- [75. One version row, and holds in the catalog](75-schema-changes-and-bulk-loads.md)
- [77. What the SQL layer costs, and what testing it found](77-what-sql-costs.md)
- [78. Attacking SQL from outside](78-attacking-sql.md)
- [79. Comparing with PostgreSQL](79-comparing-with-postgresql.md)
- [100. What survives a replay](100-what-survives-a-replay.md)
- [101. Answers that differed from PostgreSQL's](101-answers-that-differed.md)
- [151. Attacking the runs](151-attacking-the-runs.md)
- [161. A batch of inserts goes to the hub](161-batches-go-to-the-hub.md)
- [162. Large work is drafted on a snapshot](162-large-work-on-a-snapshot.md)
- [105. DataFusion for reports?](105-datafusion.md)
- [106. Long queries: planned twice, and run on several threads](106-long-queries.md)
- [107. Spilling](107-spilling.md)
- [250. What large work still cost the payments](250-large-work-beside-payments.md)
- [251. Reading tables that nobody writes](251-reading-quiet-tables.md)
- [108. Splitting the executor](108-splitting-the-executor.md)

## Speed

- [80. The baseline: commit b52e9f8](80-baseline.md)
- [81. A load generator that shares the machine](81-the-bench.md)
- [82. What the hub spends on a transfer](82-the-hub.md)
- [83. More threads on the hub, and the collapse that they found](83-threads-and-turns.md)
- [84. Why busy rows halved above eight threads](84-latch-convoys.md)
- [85. What other ledgers showed](85-other-ledgers.md)
- [86. The first second of a fresh ledger](86-a-sudden-start.md)
- [87. What helps between machines can hurt on one](87-sharing-one-machine.md)
- [170. What the hub spends, again](170-a-stack-of-freed-blocks.md)
- [129. One scorecard](129-the-scorecard.md)
- [130. The standby, hedged writes and remote sessions, each on and off](130-three-mechanisms-on-and-off.md)
- [131. Stalls with no fault](131-stalls-with-no-fault.md)
- [220. Waking fewer threads](220-waking-fewer-threads.md)
- [221. Why the full mix cost more](221-why-the-full-mix-cost-more.md)
- [222. The ceiling of one machine](222-the-ceiling-of-one-machine.md)
- [223. The whole scorecard](223-the-whole-scorecard.md)

## Testing and review

- [90. The audit](90-the-audit.md)
- [91. Fault tests that were changed](91-changed-fault-tests.md)
- [92. Hostile clients](92-hostile-clients.md)
- [94. The second audit](94-the-second-audit.md)
- [210. The third audit](210-the-third-audit.md)
- [211. What earlier audits showed](211-what-earlier-audits-showed.md)
- [95. The whole stack in the simulator](95-the-whole-stack-in-the-simulator.md)
- [97. Attacking leases, the understudy and work on the hub](97-attacking-the-hub.md)
- [98. An independent review of the lower layers](98-a-review-of-the-lower-layers.md)
- [145. Three seeds that were left failing](145-three-seeds.md)
- [146. Why `check` once ran for six minutes](146-the-slow-check.md)
- [147. Emptying full disks](147-emptying-full-disks.md)
- [169. A block that could be read, and was not durable](169-readable-but-not-durable.md)
- [121. Serving while a fault lasts, and under any load](121-serving-while-a-fault-lasts.md)
- [122. An instance that is slow rather than dead](122-slow-rather-than-dead.md)
- [123. A disk that was away while an instance died](123-a-disk-that-missed-a-death.md)
- [124. The next hub, and instances that join together](124-a-second-standby.md)
- [240. The scenarios on separate machines](240-scenarios-by-timetable.md)
- [241. A silent hub goes early](241-a-silent-hub.md)
- [242. Holding a hot row](242-holding-a-hot-row.md)
- [243. 08007 without a fault](243-unknown-without-a-fault.md)
- [244. An advisory lock and its fence](244-a-lock-and-its-fence.md)
- [245. A checkpoint that never ended](245-a-checkpoint-that-never-ended.md)
- [155. Backups that share their files](155-backups-that-share-their-files.md)
- [156. Headroom for deletes](156-headroom-for-deletes.md)
- [157. Checking runs, old disks, and two failing seeds](157-checking-runs-and-two-failures.md)
- [158. Secrets that change, and encrypted backups](158-secrets-that-change.md)
- [159. Moves that queued behind runs](159-moves-behind-runs.md)
- [177. A backlog is taken back from the runs](177-retrieving-a-backlog.md)
- [178. Runs under other tables, and on one machine](178-runs-under-other-tables.md)
- [230. Where the memory went](230-where-the-memory-went.md)
- [231. Filters for 2.4 billion transfers in 1 GiB](231-filters-that-do-not-fit.md)
- [232. Wide rows, random keys and cold rows](232-wide-rows-and-random-keys.md)
- [233. What the runs made needless](233-what-runs-made-needless.md)
- [234. Incremental backups of 3.4 GiB](234-backups-of-gigabytes.md)
- [183. What 9,000 seeds found once there were runs](183-a-sweep-with-runs.md)
- [190. Two instances that followed the wrong hub](190-two-hubs.md)
- [192. Files are loaded among old rows, and beside each other](192-loading-among-old-rows.md)
- [193. 800 million transfers on separate machines](193-eight-hundred-million.md)
- [194. The figures of earlier versions](194-figures-of-earlier-versions.md)
- [200. A draft insists on its snapshot](200-a-draft-that-insists.md)
- [201. Work that can wait stops before the space that a write needs](201-space-that-nobody-is-waiting-for.md)
- [202. A repair that missed a run, admissions that flapped, and losses by chance](202-rare-seeds.md)
- [203. What the next 20,000 seeds found](203-a-tombstone-that-was-a-row.md)
- [260. Temporary tables, domains and generated columns](260-temporary-tables-and-domains.md)
- [261. What other people's SQL found](261-what-others-sql-found.md)

## Bugs

One file for each bug that an independent review of 4faee0d found, or that attacks on the fixes found. Those still open are in the [README](../README.md#known-issues).

- [A backup had the payments that came after a summary, but not the summary](bug-a-backup-between-a-drafts-place-and-its-commit.md)
- [A bank made every payment of an account wait](bug-a-bank-makes-every-payment-wait.md)
- [A value of the wrong type reached the ledger](bug-a-bank-makes-the-ledger-unreadable.md)
- [A batch of settings kept its thread](bug-a-batch-of-settings-keeps-its-thread.md)
- [With two failure groups, a page that had been written was taken for blank](bug-a-blank-page-for-one-that-was-written.md)
- [A block that was reserved in two transactions held values that had been given](bug-a-block-in-two-transactions.md)
- [A block that was reserved under a lock held another's values](bug-a-block-is-overtaken-before-its-commit.md)
- [A block of a sequence could not be reserved beside steady draws](bug-a-block-starved-beside-draws.md)
- [A block of a sequence that was reserved under a row's lock held values that had been given](bug-a-block-under-the-lock-of-a-row.md)
- [A blocked request was answered after 14.5 s](bug-a-blocked-request-is-answered-late.md)
- [A query saw changes that came after its `Bind`](bug-a-bound-query-saw-later-changes.md)
- [A cascade had the administrator's rights](bug-a-cascade-had-the-administrators-rights.md)
- [A change in WITH ran ahead of its reader](bug-a-change-in-with-ran-ahead.md)
- [A change whose instance died was missing from the audit log](bug-a-change-is-missing-from-the-audit-log.md)
- [A change of the vote disks could end the instance that was asked for it](bug-a-change-meets-an-unrecorded-move.md)
- [A cold start left a good copy of the logs unread](bug-a-cold-start-leaves-one-copy.md)
- [A cold start on three hosts waits for one disk](bug-a-cold-start-on-three-hosts-waits-for-one-disk.md)
- [A column was taken from a table of the wrong schema](bug-a-column-of-the-wrong-schema.md)
- [A command that was under way kept a retired key](bug-a-command-keeps-a-retired-key.md)
- [A copy appeared later than its place in history](bug-a-copy-appears-late.md)
- [Large work that reads a busy table and changes a view gets 40001 (open)](bug-a-copy-cannot-replace-a-view.md)
- [A copy of the lone copy ended the wait, and a commit was lost](bug-a-copy-of-the-lone-copy-ended-the-wait.md)
- [A copy of a disk outranked a stamp that was raised after it](bug-a-copy-outranked-a-later-stamp.md)
- [A draft committed a count that had rested on a hold which it gave up](bug-a-count-outlives-its-hold.md)
- [A node in a crash loop could skip its rest](bug-a-crash-loop-skips-its-rest.md)
- [The replacement of a dead disk waited for that disk](bug-a-dead-disk-is-waited-for.md)
- [A plain file lost a write, with no disk damaged](bug-a-dead-turn-ends-twice.md)
- [Behind late heartbeats, a disk that died stalled payments for over 3 s](bug-a-disk-dies-behind-late-heartbeats.md)
- [Behind late heartbeats, a disk that paused stalled payments for 5 to 7 s](bug-a-disk-pauses-behind-late-heartbeats.md)
- [A draft waited for each key of a list](bug-a-draft-waits-for-each-key.md)
- [A drain stalled payments for more than its quarter of a second](bug-a-drain-stalls-payments.md)
- [A drain did not end](bug-a-drain-that-does-not-end.md)
- [A draw waited for the turn of its own transaction](bug-a-draw-waited-for-its-own-turn.md)
- [A dropped commit was lost in silence beside a bad mirror](bug-a-dropped-commit-beside-a-bad-mirror.md)
- [One disk that dropped a filler stopped recovery](bug-a-dropped-filler-stopped-recovery.md)
- [A dump lost its owners](bug-a-dump-lost-its-owners.md)
- [A flood from a member's address kept it out](bug-a-flood-keeps-a-member-out.md)
- [A flush could fail a bulk load](bug-a-flush-fails-a-load.md)
- [A function ran beyond its limit, and a loop read the clock ahead](bug-a-function-ran-beyond-its-limit.md)
- [`WHEN OTHERS` hid one of our limits](bug-a-handler-hid-one-of-our-limits.md)
- [A caller's nonce had only 64 bits](bug-a-handshake-has-half-a-nonce.md)
- [Behind late heartbeats, a hiccup cost a disk its place](bug-a-hiccup-behind-late-heartbeats.md)
- [A sound disk's label outlived its block](bug-a-label-outlived-its-block.md)
- [A large change in `WITH` overwrote what a trigger had written](bug-a-large-change-in-with-overwrote-a-trigger.md)
- [A large move with `WITH` was refused](bug-a-large-move-was-refused.md)
- [`pg_stat_activity` left out the sessions of an instance that answered late](bug-a-late-instances-sessions-were-left-out.md)
- [A late row was filled beyond a mark that its draft had taken](bug-a-late-row-passes-a-mark.md)
- [A literal time moved with the session's zone](bug-a-literal-time-moved-with-the-zone.md)
- [An advisory lock outlived its session for good](bug-a-lock-outlives-a-loss-of-contact.md)
- [A lone disk dropped a page and its mark, and the old page was served](bug-a-lone-disk-drops-a-page-and-its-mark.md)
- [The only online copy of a log dropped its last writes, and nobody noticed](bug-a-lone-log-drops-its-last-writes.md)
- [A long query used up the timeout of the statement before it](bug-a-long-query-uses-up-an-earlier-timeout.md)
- [A routine's loop read stale balances](bug-a-loop-read-stale-balances.md)
- [A routine's loop still saw the wrong moment](bug-a-loop-saw-the-wrong-moment.md)
- [An instance that had lost one lane stalled payments for 10 to 13 s](bug-a-lost-lane-stalls-for-ten-seconds.md)
- [Beside an instance that hardly runs, one without a mesh stalled all for 10 s](bug-a-lost-mesh-beside-a-laggard.md)
- [An old page was served while its mirror was away](bug-a-lost-write-of-the-only-copy.md)
- [A machine that died with an instance and a disk stopped recovery](bug-a-machine-with-a-disk-is-waited-for.md)
- [A small statement got 54000, because its table's manifest outgrew the cache](bug-a-manifest-larger-than-the-cache.md)
- [A migration that looked at a busy sequence and set another never committed](bug-a-migration-beside-a-busy-sequence.md)
- [A disk that had only just been added stopped a cold start](bug-a-new-disk-stops-a-cold-start.md)
- [A new role could see and end the sessions of a dropped role of its name](bug-a-new-role-inherits-sessions.md)
- [A newcomer stayed with another history for good](bug-a-newcomer-stays-with-another-history.md)
- [A disk dropped what a resync wrote, and the old page was served](bug-a-page-that-a-resync-wrote-was-dropped.md)
- [A page that had been given up came back without its last changes](bug-a-page-that-was-given-up-returns.md)
- [A page whose only good copy could not be read during a recovery was lost for good](bug-a-page-was-given-up-for-good.md)
- [A plain file was left damaged by one bad disk and power cuts](bug-a-plain-file-was-left-damaged.md)
- [A reader waits for an instance that is late to the vote disks alone](bug-a-reader-waits-for-a-late-instance.md)
- [One blank disk stopped a takeover, over a frame that nobody had been promised](bug-a-receipt-for-a-frame-under-way.md)
- [One blank disk stopped recovery, over a block that nobody had been promised](bug-a-receipt-outlived-its-only-block.md)
- [A lone client got 40001 because a replay could not show the same again](bug-a-replay-cannot-show-the-same.md)
- [A report or `check` never reached the end of a growing table](bug-a-report-chases-a-growing-table.md)
- [A report got 40001 for large work that was rolled back](bug-a-report-lost-to-a-holder-that-rolled-back.md)
- [A report got 57P03 beside a writer of many leaves](bug-a-report-was-overdue.md)
- [A restart ended the error for a dropped write, and the commit was gone](bug-a-restart-ended-the-error-for-a-dropped-write.md)
- [A resync left no copy of a log that recovery would use](bug-a-resync-leaves-no-copy-of-a-log.md)
- [A resync put back a sheet, which was then believed](bug-a-resync-put-back-a-sheet.md)
- [A role filled the log](bug-a-role-fills-the-log.md)
- [A role could hold a table for 30 s, and most of the time; an honest slow routine could not commit](bug-a-role-holds-a-table-most-of-the-time.md)
- [A role that was held back got 57P03 or 08007; a loop of changes filled the audit log](bug-a-role-is-refused-for-its-own-load.md)
- [A role stopped everybody's large messages](bug-a-role-stops-all-large-messages.md)
- [A role could hold the ledger for as long as it liked](bug-a-role-stops-all-payments.md)
- [A bank kept payments out by one turn after another](bug-a-role-takes-one-turn-after-another.md)
- [A role's huge texts delayed the large messages of others](bug-a-roles-texts-take-the-budget-for-parsing.md)
- [A routine beside a set ran once less than in PostgreSQL](bug-a-routine-beside-a-set-ran-once-less.md)
- [A row that kept its values was changed twice](bug-a-row-that-kept-its-values-was-changed-twice.md)
- [A scrub passed over a failing device, and did not say so](bug-a-scrub-passed-over-a-failing-device.md)
- [A scrub left rot on a disk that had been away for a moment](bug-a-scrub-skips-a-disk-that-restarts.md)
- [A scrub that had given up exited with 0](bug-a-scrub-that-gave-up-passed.md)
- [Others did not see the `setval` of a transaction that cannot run again](bug-a-setval-that-cannot-run-again.md)
- [A `setval` in large work was private until its transaction ended](bug-a-setval-was-private.md)
- [A sick instance held the others up for 9 to 38 s, or for good](bug-a-sick-instance-stayed-too-long.md)
- [An instance that is silent with the schema stalls all work](bug-a-silent-change-of-schema.md)
- [A disk that was alive was given up when it was told to leave](bug-a-slow-disk-is-given-up.md)
- [A hub that was slow, but alive, left outcomes unknown](bug-a-slow-hub-leaves-an-outcome-unknown.md)
- [A stranger had 12 s for each stage of a handshake](bug-a-stranger-had-twelve-seconds.md)
- [A terminated session seemed to go on](bug-a-terminated-session-seemed-to-go-on.md)
- [A value from before a reload was given again](bug-a-value-from-before-a-reload.md)
- [A function that returns void stopped at its first row](bug-a-void-function-stopped-at-its-first-row.md)
- [A page was an error although its last write was on a disk](bug-a-write-without-a-mark.md)
- [Instances never found a cluster whose disks had all been replaced](bug-all-disks-replaced.md)
- [A request that aborted its hub was tried on the next](bug-an-abort-is-tried-on-a-second-hub.md)
- [An earlier statement ran in place of one that failed](bug-an-earlier-statement-ran-in-place-of-one-that-failed.md)
- [An expired certificate stopped the cluster](bug-an-expired-certificate-stops-the-cluster.md)
- [A role that may only insert could hold a table for as long as it liked](bug-an-inserter-holds-a-table.md)
- [A resync put an old copy in the place of the last write](bug-an-old-copy-replaces-an-unreadable-one.md)
- [An undone setting was forgotten, and a null did not reset one](bug-an-undone-setting-was-forgotten.md)
- [A `setval` that had been answered was lost, and a reserved block was another's](bug-answered-setval-is-lost.md)
- [The arguments of a statement took memory without charge or limit](bug-arguments-are-not-charged.md)
- [A verified backup restored a state that never existed](bug-backup-mixes-two-histories.md)
- [A backup succeeded although a run that it shared had rotted](bug-backup-shares-a-rotten-run.md)
- [A wrong filter admitted duplicates, even after the scrub had named it](bug-bad-filter-admits-a-duplicate.md)
- [One bad sector stopped a rebuild for ever](bug-bad-sector-stops-a-rebuild.md)
- [The barred names of a copy stopped too much](bug-barred-names-stop-too-much.md)
- [A batch for a table that was gone spun on the hub](bug-batch-spins-on-a-dropped-tree.md)
- [A load in many statements ran out of patches](bug-batches-in-one-transaction-run-out.md)
- [An instance without a mesh was admitted for ever](bug-blocked-mesh-port-stalls-everyone.md)
- [A queue before the disks cost disks and instances](bug-busy-disk-network-evicts-healthy-instances.md)
- [A caller's search path redirected a hardened routine](bug-callers-search-path-redirects-settle.md)
- [DROP TYPE … CASCADE dropped a whole column for one field](bug-cascade-drops-a-whole-column.md)
- [`conclave check` passed tables with orphans](bug-check-misses-orphans.md)
- [Above 2 TiB of pages, `check` looked for leaks in one stretch only](bug-check-searches-one-stretch.md)
- [A returning disk's checksums were not heard](bug-checksums-of-a-returning-disk.md)
- [An acknowledged update was dropped after ROLLBACK was prepared](bug-commit-dropped-after-preparing-rollback.md)
- [An instance that kept crashing was always admitted at once](bug-crashing-instance-stops-everyone.md)
- [Cursors gave rows that their transaction had changed](bug-cursors-gave-stale-rows.md)
- [What was cut from a plain file came back if the file grew during a resync](bug-cut-off-checksums-returned-in-a-resync.md)
- [Two ways in which the end of a log stopped recovery for good](bug-damaged-end-stops-recovery.md)
- [A log that was damaged on its only online copy stopped every instance](bug-damaged-log-stops-every-instance.md)
- [One damaged manifest stopped all later backups](bug-damaged-old-backup-stops-new-ones.md)
- [A slow disk was neither present nor absent](bug-dead-disk-beside-a-slow-mirror-stops-everyone.md)
- [A dead instance's payment committed after its recovery](bug-dead-instance-commits-after-its-recovery.md)
- [Instances that died in turn put off every recovery and checkpoint](bug-deaths-in-turn-put-off-every-recovery.md)
- [A deferred foreign key showed a key that the role may not read](bug-deferred-check-shows-a-forbidden-key.md)
- [Deferred triggers ran as the administrator](bug-deferred-trigger-runs-as-administrator.md)
- [Deletes used up the headroom, and then gave no space back](bug-deletes-use-up-the-headroom.md)
- [Wrong answers that PostgreSQL's regression SQL pointed to](bug-differences-from-the-regression-sql.md)
- [A disk from before a restore passed for current](bug-disk-of-the-last-database.md)
- [A drain aborted with much snapshot memory](bug-drain-aborts-with-much-snapshot-memory.md)
- [A drain left a commit's outcome unknown](bug-drain-leaves-a-commit-unknown.md)
- [Drains, and a busy hub, left the outcomes of uploads unknown](bug-drain-leaves-uploads-unknown.md)
- [A sequence was dropped while a default used it](bug-drop-loses-a-sequence-in-use.md)
- [A dropped column stopped all inserts](bug-dropped-column-stops-inserts.md)
- [A dropped default disabled a constraint elsewhere](bug-dropped-default-disables-a-constraint.md)
- [DROP INDEX took a foreign key along](bug-dropped-index-takes-a-foreign-key.md)
- [A dropped mirror set vouched for an old vote disk](bug-dropped-mirror-set-vouches-for-the-past.md)
- [A dropped role's session became the next role of that name](bug-dropped-role-lives-on.md)
- [A dump could not be restored](bug-dump-does-not-restore.md)
- [An error showed a row of a table in another schema](bug-error-shows-a-forbidden-row.md)
- [An instance that could not open was readmitted every second](bug-failing-instance-is-readmitted-for-ever.md)
- [The first long query of a reloaded table got 40001](bug-first-report-after-a-reload-fails.md)
- [The first statement of a message was not in its block](bug-first-statement-of-a-message.md)
- [A crash made blank pages unavailable, with no damage at all](bug-first-write-of-a-sheet.md)
- [Fixes that refused, or ran without end on, SQL that had worked](bug-fixes-that-refused-promised-sql.md)
- [FOR UPDATE showed an old row](bug-for-update-shows-an-old-row.md)
- [A foreign key outlived the unique key that it was made on](bug-foreign-key-outlives-its-unique-key.md)
- [Garbage ended a log in silence](bug-garbage-ends-a-log-in-silence.md)
- [A growth that members had seen was undone](bug-growth-undone.md)
- [A hiccup at the moment of another's timeout cost a healthy instance its seat](bug-hiccup-beside-a-cut-costs-a-seat.md)
- [A hub that died just after a checkpoint left outcomes unknown](bug-hub-dies-after-a-checkpoint.md)
- [A count that doubled with each change of hub](bug-hub-panics-after-64-drains.md)
- [An instance that could move no blocks stayed, and the disks were blamed](bug-hub-that-cannot-write-stops-everyone.md)
- [Indexes hid a transaction's own rows after ADD COLUMN](bug-index-misses-own-rows-after-add-column.md)
- [A draft forgot what its workers read](bug-insert-from-own-table-misses-a-commit.md)
- [A second copy of an instance had the first evicted](bug-instance-started-twice.md)
- [Large changes in `WITH` were refused](bug-large-changes-in-with-were-refused.md)
- [A large `DELETE` got 53100 on full disks](bug-large-delete-on-full-disks.md)
- [A large disk that was away aborted instances](bug-large-disk-away-aborts-instances.md)
- [A large insert returned no rows when it ran again](bug-large-insert-returns-nothing.md)
- [A role's large messages starved other clients](bug-large-messages-pass-the-throttle.md)
- [Large regular expressions on long texts were refused](bug-large-patterns-were-refused.md)
- [Large work that made a sequence or a routine lost every run to others' new tables](bug-large-work-loses-its-identifiers.md)
- [A sequence's `last_value` was ahead of its last draw](bug-last-value-was-ahead.md)
- [A draft deleted a parent that had just been given a child](bug-late-child-of-a-parent-that-comes-again.md)
- [With late heartbeats, the dead stayed members](bug-late-heartbeats-keep-a-dead-instance.md)
- [With late heartbeats, payments were refused](bug-late-heartbeats-refuse-payments.md)
- [Late heartbeats still refused work or cost a disk, given a second fault](bug-late-heartbeats-with-a-second-fault.md)
- [A late mirror ended the database](bug-late-mirror-ends-the-database.md)
- [A late row was judged by what its draft had done later](bug-late-rows-judged-by-a-later-state.md)
- [A disk that restarted while it was leaving was given up with the last good copy](bug-leaving-disk-given-up.md)
- [Listing the sessions aborted an instance](bug-listing-sessions-crashes-an-instance.md)
- [A load followed by many `setval`s never committed](bug-load-with-setvals-never-commits.md)
- [`LOCK` outlasted its savepoint, and its commit failed a report](bug-lock-outlasts-its-savepoint-or-fails-a-report.md)
- [Waits for locks that never ended](bug-lock-waits-never-end.md)
- [Logins waited behind a role's long calls](bug-logins-wait-behind-long-calls.md)
- [A lone client could not commit](bug-lone-client-cannot-commit.md)
- [A long error aborted one hub after another](bug-long-error-kills-the-hubs.md)
- [A look at a sequence that another had just set stalled for 8 s, and got 40001](bug-look-at-a-replaced-sequence.md)
- [A loop of updates in a draft kept all its variables](bug-loop-of-updates-keeps-all-memory.md)
- [A value that had lost a piece gave 40001 for ever](bug-lost-pieces-conflict-for-ever.md)
- [A lost portal ended early, and held cursors showed rows that were rolled back](bug-lost-portal-ends-early.md)
- [Runs that were thrown away carried out setval](bug-lost-run-restarts-a-sequence.md)
- [A lost transaction took its `setval` with it, and its values were given again](bug-lost-setval-gives-values-twice.md)
- [A request that locked many tables one by one got 40001](bug-many-locks-are-refused.md)
- [Many roles left another no memory, and nothing enforced the bound](bug-many-roles-leave-another-no-memory.md)
- [Many roles together took all connections, or all the space for spilling](bug-many-roles-take-all-connections.md)
- [Members that each lacked a disk of their own waited for ever](bug-members-that-each-lack-a-disk.md)
- [An instance that had once crashed in a loop was kept out for 28 s](bug-mended-instance-rejoins-late.md)
- [Mistakes were accepted, and a join lost a change](bug-mistakes-were-accepted.md)
- [A sequence gave values twice while a transaction moved it](bug-moved-sequence-gives-values-twice.md)
- [Names had a case beyond ASCII, a `WITH` ran ahead, and a timeout came too late](bug-names-with-a-case-and-other-small-answers.md)
- [40P01 where PostgreSQL has no deadlock](bug-needless-deadlocks.md)
- [A new function erased an old one](bug-new-function-erases-an-old-one.md)
- [A new sequence replaced a table](bug-new-sequence-replaces-a-table.md)
- [An old vote disk and a late host left 1 row of 1,001](bug-old-vote-disk-loses-acknowledged-rows.md)
- [An old vote disk made a majority, and the past was served](bug-old-vote-disk-loses-commits.md)
- [One bad disk rolled back the list of files](bug-one-bad-disk-rolls-back-the-files.md)
- [One call of a function, or one plan, outlasted any cancel](bug-one-call-outlasts-a-cancel.md)
- [One sick instance had sound disks taken offline](bug-one-instance-takes-sound-disks-offline.md)
- [One query aborted the hub, and whoever ran it next](bug-one-line-aborts-hub-and-origin.md)
- [One slow link, or half the instances slow, stalled all payments](bug-one-slow-link-stalls-everyone.md)
- [One stale page of manifests had whole runs deleted](bug-one-stale-page-deletes-runs.md)
- [One stale page was served, and deleted runs](bug-one-stale-page-is-served.md)
- [The only copy of a log went back unnoticed](bug-only-copy-of-a-log-goes-back.md)
- [Idle transactions made an instance refuse every statement](bug-open-transactions-stop-every-query.md)
- [A deadlocked member's other reads and writes delayed its eviction](bug-other-traffic-hides-an-impasse.md)
- [Parsing, compiling and wide expressions outlasted a cancel](bug-parsing-and-wide-expressions-outlast-a-cancel.md)
- [A disk that alone was not put back was mixed with the past](bug-past-and-present-mixed.md)
- [Plain files served rot](bug-plain-write-spreads-rot.md)
- [The planner and stored formulas ignored a cancel](bug-planning-and-stored-formulas-ignored-a-cancel.md)
- [Ten ways past the grants](bug-privileges-that-are-not-checked.md)
- [Four kinds of promised SQL were refused](bug-promised-sql-was-refused.md)
- [`\l+` failed with psql 15.20](bug-psql-lists-databases.md)
- [Quick writers ended a report](bug-quick-writers-end-a-report.md)
- [A burst of updates ended every open report](bug-read-only-report-is-given-up.md)
- [A table that was written anew followed other writers wrongly](bug-rebuilt-table-follows-writers-wrongly.md)
- [One PL/pgSQL record passed for another](bug-record-passes-for-another.md)
- [After a refused BEGIN, half a transfer was committed](bug-refused-begin-commits-half-a-transfer.md)
- [Ordinary reloads got 40001 with nobody else connected](bug-reload-of-two-tables-never-commits.md)
- [A replaced function changed what its callers compute](bug-replaced-function-changes-its-callers.md)
- [What queries had spilled was never given back](bug-reports-fill-the-disks-for-good.md)
- [A second run kept the older nextval and clock](bug-rerun-keeps-older-serial-and-time.md)
- [Later runs misplaced advisory locks](bug-rerun-misplaces-advisory-locks.md)
- [A `LOCK` used up the timeout of an earlier statement](bug-rerun-uses-up-an-earlier-timeout.md)
- [A transaction was run again without end, and beyond its timeout](bug-reruns-without-end.md)
- [A batch was judged against a table as it was before a patch](bug-resent-rows-pass-after-a-large-copy.md)
- [On a late link, each reset of a connection held a read up for 18 s](bug-reset-on-a-late-link-holds-a-read-up.md)
- [A killed restore gave way to an empty database](bug-restore-killed-gives-empty-database.md)
- [A restore succeeded on disks where no instance could start](bug-restored-cluster-cannot-start.md)
- [A resync overwrote the only good copy with its mirror's rot](bug-resync-destroys-the-good-copy.md)
- [A resync kept an old page whose checksum equalled the new one's](bug-resync-forgets-a-payment.md)
- [A resync kept the old block of a plain file](bug-resync-skips-a-plain-write.md)
- [`RETURNING currval(…)` gave the last value for every row](bug-returning-currval-gave-the-last-value.md)
- [A change of type stored wrong rows](bug-retype-stores-wrong-rows.md)
- [Descriptions of rows aborted the hub](bug-role-without-grants-crashes-the-hub.md)
- [Heartbeats that grew with every epoch](bug-rolling-restarts-wedge-the-cluster.md)
- [Rot on one disk lost pages whose mirrors were sound](bug-rot-in-a-page-and-its-witness.md)
- [A draft whose writers were quicker than its rounds did not end](bug-rounds-that-only-grow.md)
- [A routine altered the table that its caller was using](bug-routine-alters-the-table-in-use.md)
- [A routine's search path held only for its own queries](bug-routine-truncates-the-callers-table.md)
- [PL/pgSQL kept stale values](bug-routines-keep-stale-values.md)
- [Routines were called wrongly](bug-routines-were-called-wrongly.md)
- [Savepoints limited the number of batches](bug-savepoints-limit-the-batches.md)
- [The scrub mended a block and did not say so](bug-scrub-does-not-count-a-repair.md)
- [A log was sealed from one copy that had gone back](bug-sealed-from-one-old-copy.md)
- [Seed 3000700: another change of disks that did not end in 90 s](bug-seed-3000700.md)
- [Seed 617563: a change of disks that did not end in 90 s](bug-seed-617563.md)
- [A sequence that was altered in large work gave values twice](bug-sequence-gives-values-twice.md)
- [Handing a sequence over repeated numbers](bug-sequence-handed-over-repeats-numbers.md)
- [A disk server served without direct I/O](bug-serves-without-direct-io.md)
- [Three flaws in what a resync keeps](bug-set-aside-blocks.md)
- [Values were given twice although a lock kept all who draw away](bug-setval-goes-back-under-a-lock.md)
- [One `setval` was applied a thousand times](bug-setval-is-applied-many-times.md)
- [The short requests of a role that was held back starved other clients](bug-short-requests-of-a-held-role-starved-others.md)
- [A client was not told of a signal that it had sent, or of a lock that it had given up](bug-signals-and-unlocks-of-lost-runs.md)
- [A slow transaction on a busy row never committed](bug-slow-transaction-on-a-busy-row-never-commits.md)
- [A small `delta` made every process panic](bug-small-delta-crashes-every-instance.md)
- [Small faults of migrations](bug-small-faults-of-migrations.md)
- [Small faults of sessions](bug-small-faults-of-sessions.md)
- [Small requests took gigabytes outside the budget](bug-small-requests-exhaust-memory.md)
- [Small wrong answers, and differences that stored other rows](bug-small-wrong-answers.md)
- [Statements that could not be cancelled](bug-statements-that-cannot-be-cancelled.md)
- [`status` said that all was well while every instance was frozen](bug-status-said-that-frozen-instances-serve.md)
- [`status` and `top` told their own timeouts as facts](bug-status-told-its-own-timeout-as-a-fact.md)
- [A fault test of storage could read a stale block](bug-storage-seed-1013.md)
- [A stranger could test the administrator's password offline](bug-stranger-tests-passwords-offline.md)
- [Strings in stored texts named other objects later](bug-strings-that-name-objects.md)
- [An instance whose tasks waited for each other stayed a member](bug-tasks-that-wait-for-each-other.md)
- [A text forgot that it came from a `name`](bug-text-forgot-that-it-was-a-name.md)
- [The budgets of memory could add up to more than the machine has](bug-the-budgets-exceed-the-machine.md)
- [The end of a queue before a vote disk cost a healthy instance its seat](bug-the-end-of-a-queue-costs-a-seat.md)
- [The test of jobs and rivals sent its first load for ever](bug-the-intake-test-loaded-for-ever.md)
- [`SELECT max(id)` got 57P03 beside a fast writer](bug-the-last-leaf-outran-a-reader.md)
- [Triggers and keys took wrong turns, and migrations touched more than they named](bug-triggers-and-keys-took-wrong-turns.md)
- [Triggers were missed, and one could leave an orphan](bug-triggers-missed-and-orphans-kept.md)
- [Triggers were seen, or tested, at the wrong moment](bug-triggers-store-wrong-rows.md)
- [Triggers went on from replaced rows, and did not count a cascade](bug-triggers-went-on-from-replaced-rows.md)
- [`TRUNCATE` gave its space back after up to 20 s](bug-truncate-gives-space-back-late.md)
- [Two backups destroyed each other where the directory could not be locked](bug-two-backups-destroy-each-other.md)
- [Bad sectors lost a disk, and stopped a rebuild](bug-two-bad-sectors-lose-a-disk.md)
- [Two roles' huge texts delayed the large messages of others](bug-two-roles-keep-the-budget-for-parsing.md)
- [Late answers were taken for lost packets](bug-uneven-heartbeats-evict-a-healthy-instance.md)
- [A routine's variables took other values than PostgreSQL's](bug-variables-took-other-values.md)
- [ALTER TABLE changed what a view answers](bug-view-changes-its-answer.md)
- [The waits for disks that stay](bug-waits-that-safety-needs.md)
- [Large work had thousands of long values in memory at once](bug-wide-load-fills-the-memory.md)
- [Wide numbers still outlasted a timeout](bug-wide-numbers-outlast-a-timeout.md)
- [A WITH query was run anew at each mention](bug-with-query-loses-rows.md)
- [What a statement said was passed over, or a name meant something else](bug-written-and-passed-over.md)
- [Zeros overwrote the last good copy in a file that had moved](bug-zeros-beside-a-move.md)
- [A resync wrote zeros over what may have been the last good copy](bug-zeros-replace-an-unreadable-block.md)

## Checking the fixes

- [An independent attack as a bank, as a role with no grants and as a stranger](attack-on-clients.md)
- [An attack on the rules that evict for an impasse, a slow link or a lost lane](attack-on-cluster.md)
- [An attack on the fixes for large work and for sessions](attack-on-large-work-and-reruns.md)
- [An independent attack on migrations, routines and portals](attack-on-migrations.md)
- [An independent attack on the late fixes of SQL, forwarding and hostile clients](attack-on-sql.md)
- [An attack on the witness of the pages, and on the last fixes of storage](attack-on-storage.md)
- [Attempts on writes that a disk drops and its server forgets](attempts-on-forgotten-writes.md)
- [Three attempts on full disks, which failed](attempts-on-full-disks.md)
- [Tests that the fixes for hostile clients changed](changed-tests-clients.md)
- [Tests that the fixes to membership changed](changed-tests-cluster.md)
- [Existing tests that the fixes for large work changed](changed-tests-large.md)
- [The planted lack of a quarantine showed first in another way](changed-tests-planted-quarantine.md)
- [Tests that were changed with the fixes for second runs](changed-tests-reruns.md)
- [Existing tests that the fixes of queries and of the schema changed](changed-tests-sql.md)
- [The tests that changed with the fixes for bad disks](changed-tests-storage.md)
- [The fault tests that changed with the wait for missing disks](changed-tests-votes-and-backups.md)
- [Checking large work after its fixes](check-of-large-work.md)
- [Random migrations against PostgreSQL 15](check-of-migrations.md)
- [Where the old doubts about progress stand](check-of-old-doubts.md)
- [Random SQL against PostgreSQL 15](check-of-queries.md)
- [Sessions, checked against PostgreSQL and under faults](check-of-sessions.md)
- [Checking the promises after an independent review](check-of-the-promises.md)
- [The randomized checks, for the last time](check-with-random-sql.md)
- [The last sweeps](last-sweeps.md)
- [Every way to a tree, against every rule of a commit](ways-to-a-tree.md)
- [What disks can still lose, and why](what-can-still-be-lost.md)
- [What the fixes cost payments](what-the-fixes-cost.md)
