# An independent test of the clients' record, on the release of 0.6.0

**No commit was lost, doubled or read stale, no client got a wrong answer, and no process crashed.** Three smaller things were found:

- Payments waited for up to 32 s behind a whole `UPDATE` of thousands of rows. That is now traced, and needs no fault.
- `RAISE LOG` twice wrote a value to the server's log whose commit was then lost.
- One report got 72000 although the disks had room.

It ran the release build of 9b5f2c7e, and none of the later commits. The tester wrote none of the code. Three or four instances, five disks in memory and 24 to 32 clients shared three or four cores, on a machine with a load of 23 to 147.
So it judged no bound below 10 s. Each process had a network namespace of its own. No round was run twice.

| in 27 rounds of 35 to 60 s | |
|---|---|
| transactions | 7,125,000, of which 5,986,000 succeeded, beside 544,000 payments of the bench |
| calls on ledgers with three hot rows | 5,986,000. About an eighth wrote and were then refused. |
| of those: by an ordinary role, through `SECURITY DEFINER` routines | 1,258,000; its 954 tries to reach a table got 42501 |
| of those: drawing from a sequence after the update; on three ledgers with up to three homes | over 1,101,000; 1,352,000 |
| open transactions on the hot rows, a quarter with deferred updates | 52,000 |
| identifiers that `pg_xact_status` was asked about, at once and at the end | 31,932. For 10,669 the client hung up just before or after `COMMIT`. For 24 the answer was lost or over 0.2 s late: 17 had committed. |
| `ALTER TABLE` beside 941 holders of `ACCESS SHARE` | 558, of which 428 were sent while it was held. None passed a holder. |
| uses of a right just granted or revoked | 871 |
| commits through a slot; backups; restores | 5,305,000; 10; 4 |
| faults, up to two at once | 322: 96 kills, 79 pauses, 53 cuts, 37 resets of links, 34 drains, 13 dead disks replaced, and 10 disks that came back blank or old |

**Reports.** Through 20 single kills, all 25 reports over 1.5 s old outlasted another instance's death with the same rows.

**The serial order.** A second checker takes the order of the commits from the feed, and runs them again on PostgreSQL. Through 20 kills, all 47,442 answers of 9,374 transactions were the same.

**The checkers can fail.** Twelve mistakes were planted in a record of this build, and the judge found each. On a build from before 78879f4d it found by itself that `ALTER TABLE` passed `ACCESS SHARE`.
With clients at `READ COMMITTED`, the second checker failed in 3 rounds of 3 on an earlier build.
One rule of the judge was changed, before these rounds: a client that hangs up or times out on purpose does not count as a connection lost without a fault. Nobody else has read that change.

## The long waits

Three rounds had whole updates of up to 2,849 of the payments' rows, and all three had long waits. In the other 24 rounds no request took over 8.2 s. Uploads and the migrations of the ledgers are not counted.

| faults | payments and open transactions that waited over 10 s | longest |
|---|---|---|
| pauses, cuts and drains | 21 | 32 s |
| the same | 12 | 16 s |
| **none** | 21 | 30 s |

For at least four fifths of each such wait, one update was under way. An earlier build had 22 s with faults, and 50 s without. [The last record](record-of-0.6.0-last-fixes.md) suspected the pauses and row locks. It is neither.

1. The update loses to a payment, and is [retried as a bulk transaction](../../docs/bulk-transactions.md#retries) with its table locked. `pg_stat_activity` shows the payments waiting for `relation`, and the update as their blocker.
2. It has a trigger, or a subquery for each row, so it looks rows up one at a time. It is now on a snapshot, where a lookup asks the other members for before-images (`bulk_transaction/overlay.rs`).
   So its time is tens of thousands of round trips in a row, and whatever slows a round trip slows it. That was read in the code. The packets below, the wait `snapshot` and a flat profile agree with it.

A small case has an `UPDATE` of 2,849 rows whose trigger writes three other tables, six clients that pay on those rows, and no fault. Each row is one run of four updates, on three or four cores of a saturated machine.

| | the update | longest payment |
|---|---|---|
| the first update of a run, which lost no conflict | 0.1 s; 482 TCP segments | |
| later ones | 2.9 to 4.9 s; 59,000 to 98,000 segments | 5.0 s |
| later ones, beside an unrelated busy ledger | 7.4 to 12.9 s | 12.9 s |
| the same on 0.5.0 | 7.9 to 19.3 s | 19.5 s |
| the same in pieces of 100 rows, on an earlier build of 0.6.0 | 0.1 to 0.3 s in all | under 0.1 s |

The slowest of those updates was sent to the hub, so the hub's port is no way out. A delay on the network was not tried, since the kernel has no `netem`.
Nothing was fixed. A guess at a remedy: while the table is locked its rows cannot change, so the lookups might skip the round trip.

## A lost commit in the log

Of 56,587 lines that `RAISE LOG` wrote about a hot row, two named a version that is not in the end's tables. Each version's writer got 08007.
[The manual](../../docs/homes.md#busy-rows) says that only committed data is logged.

It repeats in 3 runs of 3: pause the disks, send one call that updates a row and a second that logs its balance, and kill everything. The log has the new balance, and the table the old one. The second client hears nothing, not even its `RAISE NOTICE`.
By reading, `require_committed_reads` waits until the earlier commits are applied, and not until they are durable. The same call guards `nextval` and locks; those were not tried in this way.

## One report got 72000

It was 9 s old, and had outlasted an eviction and its own instance's cut from one disk. It failed just as the hub finished a drain. `snapshot_memory` was 1 MiB, and the disks were a quarter full.
A spill that failed or was late may have given the snapshot up as the heir took over the before-images. The logs do not say, and it was not traced. It is one of 4,055 reports.

## The promises

The numbers are those of [the list](../../testing/promises.md). It covers the brief, and the manual's guarantees, transactions, roles and locks.

- **The brief's five:** durability, seeing every acknowledged commit, and nothing served stale were kept. Fencing and the files' metadata were kept as far as the tables and `conclave check` show. The bound on waits was kept but for the updates above.
- **Kept:** P1, P2, P8 to P14, P33, P35, P38, P46, P52 to P54, P57, P58, P69, P71, P79, P83 to P87, P112, P113, P130, P140, P190, P192, P230, P233, P1080 and P1140 (but for its three days).
- **Kept as far as judged, which is in part:** P3 to P5, P15, P16, P20, P24, P36, P41, P43, P44, P50, P56, P65, P70, P89, P90, P110, P120, P141, P194, P197, P199 and P1130.
- **Broken as they are worded:** P29 and P32, in the three rounds with large updates, although those waits were for a lock and not for a recovery. They were kept in the other 24.
- **Broken:** the manual's words that only committed data is logged. P55 and the manual's causes of 72000 are in doubt, for the one report.
- **Not judged:** all others.

| not judged | why |
|---|---|
| the bounds of stalls and evictions, speed, and P1081 | The machine was saturated. The audit judges the bounds. |
| that the losing side refuses everything (P17); late heartbeats; a file that is truncated under its writers | The record has no such client or fault. |
| torn or dropped writes, power loss, full disks, wrong clocks | No such fault was made. |
| standby clusters, sites, S3, upgrades, `conclave import`, P1141 | They were not set up. |
| a role's `READ COMMITTED`, owners' migrations, P1120 to P1122, the times of deadlocks and of 25P03 | No client checks them. |

No metric counts speculative reads, so the record cannot show how many calls built on an uncommitted write.
