# An independent review: the clients' record, and the roll from 0.5.0

**No commit was lost, doubled or read stale, and no process crashed. One bound on a wait was broken.**
It ran optimised builds of 4584fc91 and 57e72d5e, and a debug build of release 0.5.0 (c9bf88b7), on a saturated machine. Clusters had three instances and five disks.
So it judged no bound below 15 s, and of later commits only its own fix.

| test | rounds on each commit | size | faults |
|---|---|---|---|
| The record, with a slot's reader, backups and a restore | 5, 1 | 493,000 transactions, of which 357,000 succeeded, beside 139,000 payments of the bench; 303,000 commits through the slot; 6 restores | 119 |
| The same through a roll | 3, 1 | 558,000 transactions, of which 534,000 succeeded; the bench's books had 312,000 transfers; 4 restores | 96 restarts, 26 kills of the hub |
| The record with many reports, to trace the find | 8, 0 | 797,000 transactions | 41 |
| Drawn SQL, run again on PostgreSQL in the feed's order | 1, 1 | 11,949 commits | 20 kills |

The faults were kills, pauses, drains, cuts in one or both directions, reset links, stops of everything, and disks that came back blank or old, up to two at once.
Clients sent whole calls, pipelines, payments statement by statement, and reports. Ledgers had triggers, serial keys and foreign keys. Payments also read `txid_current()`, `session_user`, their address, `DateStyle` and settings of their own.
Seven mistakes were planted in a record, and the judge found each.

## The roll

Each round made a cluster with 0.5.0, with runs, rolled it forward, back and forward again, and finalized it, all under load. While the releases were mixed, a hub of each was killed, and was succeeded by one of each.
At ten stages the books were verified and `check` was run, with both programs until the cluster was finalized. All passed.

**The first round failed through the test's own mistake.** It left the archiver of 0.5.0 running, which the manual says to restart. That ended after the finalizing, so the restore lacked the later commits.
The test now restarts it with each roll, and the same seed held; nobody else has checked that change. Another round started the new archiver only after the old one had ended, and its restore was whole.
For 10 s before it said "run the new release", the old archiver gave misleading warnings, such as "a segment that it sent is in format 17".

## The find: a report waits for up to 34 s for its 40001

A `REPEATABLE READ` report that came to rows of a dead instance had no answer for 17 s in the first round, until its own instance was cut off. With 25 such clients, 7 statements in a round took over 15 s, and the longest 34 s. 2ce8a417 did the same.
It did not show with six such clients, where the dead instance had had none.

A snapshot that failed an attempt was tried eight times, and each attempt replayed all earlier statements. But rows that have died with an instance never come back.
The transaction now stops at the first such failure. `a_report_does_not_keep_coming_back_to_rows_that_have_died` counts the attempts, and fails with the old rule.
With the fix, the first round's seed held. Two seeds with 25 reports then ran side by side, with it and on 57e72d5e: no statement was seen to take 5 s with it, against 30 s and 11 s without.
Two replays remain, so a report whose earlier statements took long still waits that long for its error.

## The promises

- **Kept:** P1, P2, P8 to P14, P33, P35, P38, P46, P52 to P54, P57, P58, P69, P71, P79, P83 to P87, P110, P112, P113, P140, P190, P192, P230 and P233.
- **Kept as far as judged, which is in part:** P3 to P5, P15, P20, P24, P36, P41, P44, P50, P55, P56, P74, P90, P120, P133, P141, P194, P197, P199 and P226.
- **Broken:** P29 and P32, for the reports above, until the fix. No other request took over 15 s.
- **Not judged:** all others. Among them are the bounds of stalls, speed, torn and dropped writes, power loss, slow pairs, moves of disks, wrong clocks, rights, standby clusters, sites, S3 and `conclave import`.

A second reader found the fix sound, and it is in the product. It only ends the attempts on an anchor sooner, after which a replay must still give the answers that were seen.
A failure while the latest rows are compared with the anchor does not count, so a replay that reads less still gets its attempt.
