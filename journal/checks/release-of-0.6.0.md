# The release of 0.6.0: fixtures, the roll from 0.5.0, and installations

All of this ran on a saturated machine, with a load of 80 to 180 on 32 cores, so it judges no speed and no bound on a wait.
The new program was the code of a5ca9c39: an optimised build for the fixtures, and a release build with a profile for the rest. The old one was an optimised build of c9bf88b7.

## Fixtures

`make.sh` gained the part `granted`: owners, groups, default privileges, privileges on columns and on the database, an extension, `bit`, `xid8`, `NULLS NOT DISTINCT`, and transactions' outcomes.

**That alone would have left most of level 6's storage out.** A scan of the usual `killed` fixture found before-images in its log, but no dense frame among its last blocks: at 100 payments a second a frame fits one block, and is not packed.
So `make-troubled.sh` makes two more.

| fixture | has | shown by |
|---|---|---|
| `troubled` | dense frames at the end of a log | the test reads the blocks' codecs before it starts the cluster |
| | two suspended vote slots, and an off-load file | the script checks `status` and `fs ls` just before the kill |
| | a slot with an unsent bulk transaction that has locked the feed | the test gets it before a row that committed earlier |
| `repairing` | a database of 0.4.1 that was named at level 6 | the script waits for the log's line |
| | the unfinished repair of two lost disks | the repair went on when the fixture was opened |

The slow pair is two disk servers that are stopped for 0.8 s at a time. It is not shown that `repairing` holds record 20, which only its golden bytes guard. No fixture has a standby cluster of level 6, or a naming that is half done.
Outcomes expire after three days, in a sweep that first runs a minute after a start. The recorded script therefore accepts null, and one test asks for the exact outcomes straight after the start.

Two guesses were wrong. A scan of 36 MB that lies in runs did not make a transaction a bulk one, since only leaves are counted; inserting as much did. And a bulk transaction's first attempt does not lock the feed, so its source must change once to make it run again.

`--test upgrades --test formats` then passed, 63 of 63. They restore backups of bd4fd95, 4faee0d, 20d960c, 0.2.0, 0.3.0, 0.4.0, 0.4.1, 0.5.0 and 0.6.0, and open the disks of all from 20d960c on.
The two oldest are upgraded only by a backup. The fixtures of 0.4.1 are those of 4a9e70c2, which that release's last commit, 97ba58e9, follows.

## The roll

A primary of 3 instances and 5 disks had an archive, a slot and a standby cluster. The bench of 0.5.0 sent 2,000 single calls, 4,000 pipelined calls or 200 interactive payments a second, in turn. `conclave-audit observe` ran beside it for the whole roll.

1. Both clusters were rolled forward by drains, back by kills, and forward again by kills. While the releases were mixed, the hub was killed three times and came back as either release. The archiver and the relay were replaced after each roll.
2. Finalizing was refused beside old instances, and before the standby's. The hub was killed as the primary was finalized.
3. At level 6 the hub, a disk and then every process were killed. 0.5.0 refused the disks and the backups.

| where | transfers, all acknowledged and found |
|---|---|
| the primary, and the standby after a switchover; `standby compare` found no difference | 518,624 |
| a restore of what 0.5.0 alone had written, backup and archive, then finalized | 224,099 |
| a restore from a backup of 0.5.0 to a moment just before the finalizing, then finalized | 444,420 |
| restores of the archive's end, from that backup and from the latest | 518,624 |

Each count includes a history of 200,000. `check` passed everywhere, the slot sent each of six marks once and in order, and `txid_current()` rose throughout.
The audit judged 209,101 commits and 457 unknown outcomes, and every promise that it tried held. The longest time without a payment was 1.8 s.

It passed on the third run. The first two ended through mistakes of the script, after the last kill: one expected the archiver to survive a switchover, which the manual says it does not, and one lacked the audit's program. The first had verified its books by then.

It was repeated on the release build of 9b5f2c7e, and passed at once: all 519,147 transfers verified.

Step 5 of the changelog was followed by itself, under 500 payments a second, on a cluster of 0.5.0 with disks at two loopback addresses. Finalizing was refused until a third address had a vote, and all 31,603 payments were there.
The step did not say that `disks add` waits for the new disk's server, and now does.

## The changelog

Its breaks were compared with the log since c9bf88b7, with the lines that left the manual, and with the cases that left the comparisons with PostgreSQL. Two entries changed after a trial on both programs:
a subquery in a parameter's default is refused only if it reads a table, and a new built-in function takes the calls of one of the same name that is created afterwards.

## Installations

| what | outcome |
|---|---|
| the Debian package, unpacked outside the checkout | settled and verified 6,078 payments. It was not installed with `dpkg -i`, and its units were not started |
| `cargo install --locked --git file://…` | **not shown.** Every library compiled, from 95bbc2c1, but the last crate and its link-time optimisation had not ended when the trial reached its own limit of 35 minutes, at a low priority |
| `scripts/demo.sh`, on four cores | settled and verified 38,175 payments through a kill |

## Small finds

- A lost disk is repaired at no less than 64 MiB/s, even if `resync_rate` is lower. The reference now says so.
- The refusal of `DROP ROLE` for a role that owns something hints at `CASCADE`, which that statement lacks. The remedy is `DROP OWNED BY`.
