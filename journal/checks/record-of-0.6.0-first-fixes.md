# An independent test of the clients' record, before 0.6.0

The test recorded what clients sent and got back while nodes failed, and judged that against the promises.
**No commit was lost, doubled or read stale, and no process crashed.**

It ran the release programs of e53dcac4, 0e1435e9, bffbc77c and b6cf2d7b, on about four cores of a saturated machine, so it judged no bound on a stall.
Rounds lasted 35 to 60 s, with two threads an instance and mostly caches of 16 to 64 MiB. Nothing after b6cf2d7b was tested.

| test | rounds on each commit, in that order | size | faults |
|---|---|---|---|
| The record, with a slot's reader, backups and a restore | 3, 5, 8, 1 | 851,000 transactions, of which 634,000 succeeded; 443,000 commits through the slot; 54 backups and 15 restores | 184 |
| The bench flat out, on caches of 16 MiB; its books and `check` | 1, 0, 3, 1 | 4.3 million payments, 448 flushes; 4.1 million with the new policy of flushes | 43 |
| Drawn SQL, run again on PostgreSQL in the feed's order | 1, 1, 1, 0 | 4,678 commits; none had to be placed earlier than the feed had it | 29 kills |
| Totals of a busy table as large work, read through two slots | 1, 1, 1, 0 | 200 totals beside 42,000 entries; each came after just those that it counted | 31 |
| Open transactions that are made to run again, beside PostgreSQL | 1, 0, 1, 0 | 88 transactions | kills, not counted |
| `pg_stat_statements` against the clients' own counts | 0, 0, 0, 1 | 12,822 calls of seven forms by two roles | one kill, afterwards |

The faults were kills, pauses, drains, cuts in one or both directions, reset links, stops of everything, and disks that came back blank or old, up to two at once.
In most rounds of the record every instance's clock and one vote disk's were wrong, by up to 30 s. The judge no longer allows for that in `clock_timestamp()`.
A plain `restore` had every commit of the archive. Three restores to a moment had just the commits up to it, to within 0.1 s.

`pg_stat_statements` had exactly the calls and rows, from each instance. A role saw no other's text or `queryid`, even through an administrator's view, and could not reset it.
`status` showed the stages of a failover; their times were not checked.

**The judges can fail.** Seven mistakes were planted in a record, and each was found. The test of totals fails on 0.5.0.

## Finds

None in the program. **One round failed through the test's own mistake.** Its `backup --keep 2` had removed the backup before the moment that it then asked for, and `restore` refused that as too early.
The test now keeps all backups in such rounds, and the same seed held. That the removal was the cause is inferred from the times, and nobody else has checked this change.

Two leads, each seen once on bffbc77c, with no control:

- A drain waited 20 s before it began, which is `standby_limit`, on a cache of 16 MiB under constant flushes. Clients were served meanwhile. Probably no standby became ready (P516).
- An archiver warned at its start that "the clocks have stepped", and gave up 7 ms. One vote disk's clock and the instances' were up to 27 ms off, and none had stepped.

## The promises

- **Kept:** P1, P2, P8 to P14, P33, P35, P38, P46, P52 to P54, P57, P58, P69, P71, P79, P83 to P87, P110, P112, P113, P140, P190, P192, P230 and P233.
- **Kept as far as judged, which is in part:** P3 to P5, P15, P20, P24, P29 and P32 (at 15 s), P36, P41, P44, P55, P56, P65, P120, P141, P194, P197, P199, P525, P558 and P559.
- **Broken:** none.
- **Not judged:** all others. Among them are the bounds of stalls, speed, disks that tear or drop writes, power loss, moves of disks and votes, clocks that are slewed or step in a running process,
  refused start positions of the feed, the memory of cursors, standby clusters, sites, upgrades and S3.

## Afterwards

A second reader has checked the change of that round's test. A restore to a moment before the oldest kept backup must be refused, so the old test was wrong, and the new one judges the same moments.
The roll from 0.5.0 of [the test of the disks](independent-test-0.6.0-disks.md) was repeated on b6cf2d7b, and lost nothing. The demo verified its books there too.
