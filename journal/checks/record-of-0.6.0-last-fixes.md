# An independent test of the clients' record, after the last fixes of 0.6.0

**No commit was lost, doubled or read stale, and no process crashed. In one round of seven, six requests had no answer for over 15 s.**
It ran an optimised build of ccb8b6ca, and none of the later commits. Three instances, five disks and the clients shared four to six cores, on a machine with a load of 30 to 130. So it judged no bound below 10 s.

| in seven rounds | |
|---|---|
| transactions | 442,000, of which 341,000 succeeded, beside 181,000 payments of the bench |
| calls on three hot rows | 187,000, of which 33,000 wrote and were then refused |
| identifiers that `pg_xact_status` was asked about | 9,218; only three had lost the answer to their `COMMIT` |
| small changes of schema with a payment; uses of a right just granted or revoked; `COPY`s side by side | 1,763; 481; 210 |
| commits through a slot; restores | 300,000; 5 |
| faults, up to two at once | 116 kills, pauses, drains, cuts, reset links, stops of everything, and blank or old disks |

Twelve mistakes were planted in a record, and the judge found each.

**Reports.** Through nine single kills, 60 reports over 1.5 s old outlasted another instance's death with the same rows. Seven lost their connection, and none got 40001. No report's statement took over 8.5 s in any round.

## The long waits

That round had whole updates of 2,849 rows among the payments' rows. Each of its waits of over 10 s overlapped one. The longest, 22 s, overlapped three in turn, and ended with 57P03.
The other five took 15 to 17 s, of which their own instance was paused for the last three. They look like waits for locks, which the audit exempts, and like the known issue of payments behind a whole transaction of thousands of rows. That was not traced.
One update took 15.7 s. Meanwhile its instance logged a wait of over 6 s for `snapshot`, during a disk's cut, a drain and a pause.
The program from before the last changes held with that seed, at 8 s. But it drew other faults on a less busy machine, so that shows little. The round was not run again.

## The roll from 0.5.0

Two of the rounds rolled forward under load, and the hub was killed while the releases were mixed. Three more, on 4bfeed8d, went forward, back and forward. All five records, feeds and restores from the archive were right.
Only one on each commit was finalized under load and then had more faults. The others failed the script's own test of that, since their load had ended first: `conclave check` took over a minute where it was timed.
So the script got more time, and on ccb8b6ca it checked only at the end. Nobody else has read that change.

## Earlier finds, tried again on real processes

| find | before its fix | ccb8b6ca |
|---|---|---|
| An uncommitted balance reaches the log and a sequence. | 9 times | never; another 374,000 calls under faults held too |
| A split keeps the side that lacks a pair. | 2 of 3 | 0 of 3 |
| A tree in doubt outlasts its table. | not run again | none is left |
| One of three votes is suspended, and then another is lost with the hub. | no suspension came about | none either, so **the fix was not shown** |

That last script still fails. In three runs of four nothing served for 30 s, as in three of three from before the last changes. In two of the four a disk at 0.3 MB/s had just been put offline, so that two of three votes were lost,
and the cluster waited for the operator, as [the guarantees](../../docs/guarantees.md) say. Their books could not be read. The earlier program puts such a disk offline too: in 3 runs of 4, against 2 of 4.

## The promises

- **Kept:** P1, P2, P8 to P14, P33, P35, P38, P46, P52 to P54, P57, P58, P69, P71, P79, P83 to P87, P110, P112, P113, P140, P190, P192, P230, P233 and P1140 (but for its three days).
- **Kept as far as judged, which is in part:** P3 to P5, P15, P16, P20, P24, P36, P44, P50, P55, P56, P65, P74, P90, P120, P141, P194, P197, P199, P226, P1080 and P1130.
- **Broken as they are worded:** P29 and P32, in the one round above. They were kept for reports.
- **Not judged:** all others. Among them are P1081, P1120 to P1122, P1141, the bounds of stalls, speed, torn writes, power loss, moves of disks, wrong clocks, standby clusters, sites, S3 and `conclave import`.
