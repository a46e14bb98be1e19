# Checking the promises after an independent review

The audit held every claim at 4faee0d, which had about a hundred bugs: its clients never did what set them off.
It now has *trades*, eleven small applications that run beside the ledger, and fourteen more faults.
A wait beyond its bound, and a refusal or an eviction that no fault explains, now fail `make audit`.
[docs/promises.md](../../testing/promises.md) lists each promise with its judge.

Against 4faee0d the new work broke these claims, where the old work broke none:

| work | what the record showed |
|---|---|
| `scripts` | 1,500 acknowledged commits were missing; one transaction was committed in part |
| `queues`, `uploads` | jobs were taken twice; a resent key overwrote its row |
| `balances`, `sequences` | the latest balance lacked 300 payments; numbers were given twice |
| `migrations`, `guards`, `claims` | an index missed its own row; overdrafts passed their trigger; a session lacked the lock that it was told of |
| `intruders` | a role changed a table without a grant, and aborted an instance |
| `old-vote-majority`, `rot-before-resync` | 3,900 acknowledged writes were lost; the only sound copies were overwritten |
| `kill-behind-locked-row` | a payment that was absent after the recovery landed later |
| late heartbeats, single lanes | 12,000 refusals with no failure; the dead stayed; the healthy were evicted; stalls of 24 to 60 s |
| `hundreds-of-epochs` | the hub aborted on an overflow. It did not show the heartbeats that outgrew their slot |

`batches` did not show the `WITH` that lost rows, since three threads break ties alike; `queues` did show its cause.

## After the fixes

At 7247a4e most faults ran (two rounds gave up early, for want of progress), and at 68a725d the trades and the late heartbeats ran again.
The machine was busy with builds, at a load of 60 to 210 on 32 cores, so every time below is an upper bound.
**No acknowledged row was lost, and no answer was wrong.** These promises were still broken:

| promise | what happened |
|---|---|
| P31 | A drain stalled payments for 0.2 to 2.6 s, against 0.25. An instance that had crashed in a loop was kept out for 28 s after its next death, against 10. |
| P30 | An instance without its mesh stalled the others for 10 s, against 4; a hub whose blocks were lost or late, for 11 to 13 s. Nothing acts on one slow link between two instances. |
| P60, P70 | A cast that needs 1 s of a processor outlasted its timeout by 10 to 28 s, and then got 57P03 from a healthy instance. |
| P70 | Three small transactions got 08007 with no fault, while changes of schema had slowed the cluster to a crawl. |
| P41 | After a drain of 63 s, two idle clients lost their connections without reading the 57P01. |
| P27, P30 | At a load of 120 to 210, `TRUNCATE` twice took 17 to 20 s to give space back, four stalls passed their bounds by up to 2 s, and a large `COPY` got no answer in time. |

At 0e01e9d every fault and trade ran, at a load of 40 to 100: 130 episodes and 3.3 million commits, with nothing lost or wrong.
Drains then took 0.04 to 0.18 s, and no refusal or unknown outcome lacked a fault. What was left: the lanes and the slow link (P30, up to 19 s);
`TRUNCATE` (P27, 13 and 21 s); and two short reports that got 72000 beside large loads, with 2 MiB of `snapshot_memory` (P55).
A report that was given up used to get 40001, so a lenient run now takes 72000 as it took that, and a strict one still fails.

The short form in `make test` has none of the new work: a busy machine breaks the strict claims by itself.

## With a judge for every promise

The audit gained six trades, and faults for each known way to lose data: a lone copy that is damaged, a failure group that is blank or old, and deaths
in migrations. `compatibility/promises.rs` judges what its clients cannot see, and the simulator's `stalls.rs` the bounds that are too fine for real processes.
Three promises had named a test that did not judge them: the audit log (P68), signals between instances (P60), and the 10 and 20 ms of P59 and P39.
The planted stale read, which 4 rounds of 24 used to miss, is caught in 16 of 16 by `isolate-warm`.

All these runs were strict, with a quarter of the default load (`--clients 4 --thinking 10ms`), on 32 cores that were shared with builds.

| commit | machine's load | what ran | lost, or wrong |
|---|---|---|---|
| 4868311 | 80 to 290 | all but eight faults, and every trade: 233 episodes, 3.9 million commits | The known issues of the day, and no others: an old page was served (P10); a page was lost to zeros or garbage (P2); a `setval`'s values were given again (P57); a `FOR UPDATE` cursor gave a changed row (P50). |
| e7e5278 | 40 to 180 | those eight, the trades and the migrations: 48 episodes | Only the page that was lost to zeros. Garbage and the lost write did not run. |
| a8f5728 | 15 to 100 | every trade, and all faults but `hundreds-of-epochs`, `old-vote-majority` and the two in migrations: 218 episodes, 4.8 million commits | **Nothing.** |

These other promises were broken:

| promise | what happened |
|---|---|
| P59 | A transaction that created a table and loaded it was run again for minutes, while another client kept creating tables. |
| P50 | A message that began with `LOCK` or `DECLARE` got 25P01. [That is mended](../bugs/first-statement-of-a-message.md). |
| P42 | Once, at e7e5278, a drain whose clients had all gone was still handing over pages after 90 s. That has since been [mended](../bugs/a-drain-that-does-not-end.md). |
| P30 | One slow link stalled payments for 6 s, against 4, and a hub's slow disks for 11 s, against 10. A lost mesh stalled them for 10.8 s at 4868311. |
| P31 | Beside the trades, drains stalled payments for up to 0.4 s at a8f5728, and 0.8 s on a busier machine. |
| P27 | `TRUNCATE` took 17 s to give space back at 4868311, and kept its bound afterwards. |
| P32, P41, P70 | Five clusters that had 2.6 cores between them gave 57P03 and 08007 with no fault, and answers after up to 25 s. |

**The customer's scenarios** ran at 4868311 with 1,000 payments a second, 200,000 accounts and 3,000 connections, at a load of 125 to 170. All books verified.

| scenario | what it reached |
|---|---|
| 1, for one minute | **Not passed:** the disks did 11,000 I/Os a second, where 40,000 are demanded. Nobody was evicted; a kill stalled payments for 0.67 s, and a paused hub for 1.6 s. |
| 2 | Passed: none of 4,655 writes to reused space went astray. |
| 3 | Passed: the hub had 95% of the locks and 2.2 GB of redo; payments stalled for 1.35 s, against 8; the disks refused its 6 late writes. |

## On the merged fixes

Another independent review repeated the check: strict, with debug assertions, a quarter of the default load, and five clusters at once on the same shared machine.
Between them the two runs had every trade, and every fault but `thousands-of-epochs`. The customer's scenarios were not repeated.

| commit | machine's load | what ran | lost, or wrong |
|---|---|---|---|
| c334969 | 70 to 170 | 20 rounds, all but those of lone copies, failure groups and the standby, and the repeated one: 221 episodes, 4.4 million commits | **Nothing.** |
| 8714d5c | 75 to 165 | 21 rounds, with every fault of disks, but not `hundreds-of-epochs`, `hold-rows` or `loiter`: 207 episodes, 3.3 million commits | **Nothing.** |

No process crashed, and no healthy instance was evicted. (The audit does not judge evictions during faults that have no bound.) The rules of c87f086 kept their bounds:
at c334969 a slow link stalled payments for 1.7 s, a lost mesh for 2.5 s, and a hub's slow or lost disks for 3.0 s. These promises were broken, and the README lists each:

| promise | what happened |
|---|---|
| P31 | Beside the trades or large work, drains stalled payments for 0.27 to 1.0 s, against 0.25. Payments took up to 0.6 s there during a backup too. |
| P31 | After seven kills in a row a victim took 13.9 s to return, against 10. The returns before it took 2 and 6 s, which fits the doubling rest of a crash loop. |
| P27 | Once, after full disks and at a load of 130, `TRUNCATE` gave no space back for 12.5 s. Sweeps are 10 s apart unless a drop wakes them; the cause was not traced. |

Two rounds failed for the audit's own reasons, which have since been mended:

- One of `old-vote-majority` never reached a compaction, which Exercised demands. Its instances took 4.6 s to return at 8714d5c, and 1 s or less at c334969.
- **`back-up-and-fall-silent` does not measure what it means to,** and once gave up waiting for space. It expects its table in runs, and watches the size of all runs.
  But beside the clients' changes of schema the load now ends as a draft, whose rows are in pages (all 80,000 were there). So it sees only the other tables' runs come and go.
  In two episodes whose files were listed, the pinned ones were freed after 16 to 18 s. Watching the table's own file failed, as it has none.

## At 49c9f45, and with faults that overlap

A further independent review repeated the whole check at 49c9f45: strict, with debug assertions and a quarter of the default load, at a machine's load of 95 to 145.
It had 26 rounds, 247 episodes and 4.5 million commits. **Nothing was lost, and no answer was wrong.** One promise was broken: drains stalled payments for 0.27 to 0.73 s,
against 0.25 (P31). The planted bugs of `audit.rs` were all caught, and P34's shape passed.

**The audit's own faults.** A load into an empty table builds it in pages, so `back-up-and-fall-silent` now loads one that has rows, and times that load's runs by their names:
they were kept for 15.6 and 16.3 s. It also fails if they go early. A short round now goes on until it has seen a compaction.

**Storms.** Until now each fault was repaired before the next. A storm deals up to a dozen at random offsets of 0 to 3 s: kills, pauses, drains, cuts and late lanes, of instances, disks or all,
and the loss of one disk or failure group, which returns blank or old. Others begin with a recovery, a drain, a backup, a move of disks or a scrub of a rotten disk. The seed also chooses
four or six disks in two to six groups, the size of the logs and how often they are cut. Every claim is judged but the bounds on waits.
Planted bugs in checkpoints and moves were caught in their first round. About 700 storms ran beside 11 million commits: most on 49c9f45 with this review's fixes, and the last 250 or so on the fixes merged up to 8e312c7.
No answer was wrong, and the cluster always came back by itself. **One storm lost data (P3).** At 5cb85f1 one disk had rotted, and then two other disks, the hub and the control node
failed for two seconds. Both disks were compared in full, and their sound copies of the rotten blocks were set aside as perhaps out of date. The witness vouches for such pages again, but one of its own
blocks was among those set aside, on both disks. Ten pages were then errors for good, although their bytes were whole. That happened in one of about 70 runs of `storm-in-scrub`, and [has been mended since](../bugs/rot-in-a-page-and-its-witness.md).

**The operator's commands** were also killed at random moments under load, while instances and disks died, for 150 s each: `fs` (its exit codes against the files' contents), `instances add` and `remove`,
all of `secrets`, an encrypted series with `--keep` and `--remove`, and restores that met another backup's remains or a blank disk. All that held. Two other bugs were found, and mended:

| promise | what happened |
|---|---|
| P45 | [A scrub left rot on a disk that had been away for a moment](../bugs/a-scrub-skips-a-disk-that-restarts.md), in two storms. |
| P38, P67 | [A command that was under way kept a retired key](../bugs/a-command-keeps-a-retired-key.md). |

**Scenario 1 was starved, and has still not passed.** Repeated at 1,000 payments a second, it reached the same 11,000 I/Os a second. All its processes together got 3.3 cores
of the shared machine, while some 70 of their threads stood ready to run. In proportion, 40,000 take about twelve cores of a debug build. Keeping its readers apart from its writers, which queue
at the control node, gained nothing, and was taken back. The scenario never made a heartbeat late, so `--late-heartbeats` now holds all up for 5 s, and kills the hub behind them.
On 2.6 cores that evicted nobody at 10,000 I/Os a second, and the dead hub was out in 1.2 s; but seven requests got 57P03 after the heartbeats were quick again, as on any saturated machine.

## On the fixes since 49c9f45

Another independent review repeated the check: strict, with debug assertions, a quarter of the default load and four clusters at once, at a machine's load of 100 to 200.

| commit | what ran | lost, or wrong |
|---|---|---|
| dc255d3 | every trade, and every fault but `thousands-of-epochs`: 30 rounds, 267 episodes, 4.4 million commits | **Nothing.** |
| the same | four new trades, and two new faults | [A reserved block held another's values](../bugs/a-block-is-overtaken-before-its-commit.md) (P57). That is mended. |
| with that fix | 48 storms, a third of them beside all trades: 1.0 million commits | **Nothing.** |
| 4ab6b3b | 84 storms with fresh seeds, likewise: 1.7 million commits | **Nothing.** |
| 37d0db8 | 46 storms, 21 of them in scrubs, and the faults of lone copies and rot: 1.4 million commits | **Nothing.** |

**New work,** for the kinds of request behind the newest bugs. The trades are `reservations` (`setval` beside `nextval`), `sweeps` (a loop over balances), `archives` (columns that only
their schemas tell apart) and `registers` (`LOCK` and advisory locks). The trades now also meet a loss of contact with the vote disks. `kill-machine` and `kill-machine-and-lose-writes` leave a log one copy.
Four fixes were taken out by hand, and the audit caught each: ordered draws, loops that read as they go, the release of locks without contact, and receipts. `archives` was not tried in that way.

No process crashed or hung, and no healthy instance was evicted. These promises were broken:

| promise | what happened |
|---|---|
| P31 | Drains stalled payments for 0.27 to 0.6 s, and up to 1.8 s beside the trades. In the calm between two faults the slowest payments took as long: up to 0.6 s, and 1.4 s. |
| P30, P31, P32 | Once each, beside all trades: 2.03 s for a dead hub, 3.2 s for an old disk, and 10.2 s for a 57P03, of which 1.5 s came before the fault. |
| P56 | Large work that also creates a sequence or a routine lost all its runs to other clients' new tables. Adding a `serial` column never committed in two rounds, which broke Exercised. |
| P56, P70 | A reservation lost all its runs to clients that kept drawing, and got 57P03 with no fault. That cluster was so slow that payments took seconds. |
| P45 | Once, at 37d0db8, `scrub` ended with 0 and `check` then found five bad copies in one extent. Probably a disk had left and returned within one step, which a pass does not notice. |

The first two are the machine's load. The next two show in the simulator too, and are known issues now. docs/promises.md has every line of the saved list unchanged, and each judge that it names exists.

## On the fixes up to 463bb79

Another independent review repeated the check: strict, with debug assertions, a quarter of the default load and five clusters at once, at a machine's load of 85 to 255.
It had every trade, and every fault but `thousands-of-epochs`: 31 rounds, 272 episodes and 4.7 million commits. **Nothing was lost, no client got a wrong answer, and nothing crashed or hung.**

| promise | what happened |
|---|---|
| P35 | Once [a backup lacked a summary that came before its payments](../bugs/a-backup-between-a-drafts-place-and-its-commit.md). It now never takes such an instant. |
| P56 | A new key with a function never committed in two rounds, which broke Exercised. [That is mended](../bugs/large-work-loses-its-identifiers.md). The rounds of `make test` have no trades, so they could not meet it. |
| P41, P56, P70 | In each of the four rounds with trades, reservations lost their runs for 9 s, and got 57P03 or 08007 with no fault: 16 in all. It is a known issue; the load makes the runs slow, but does not make them lose. |
| P30, P31 | Drains stalled payments for 0.33 to 0.68 s, and up to 4.3 s beside the trades. There a kill took 3.3 s, and an old disk 3.8 s. Between the faults the slowest payments took about as long, so this is the load. |

One `back-up-and-fall-silent` missed its aim, as its runs were freed after 2 s; the backup was sound. Probably it was silenced after a try that had found no instant, and so pinned nothing.

**A changed test.** `pause-reading-runs` keeps its victim asleep until others have reused three runs, which on a saturated machine outlasted the clients' 45 s. Requests to a process
that the test had stopped then counted as unanswered. For that victim's clients the pause now counts for 20 s at most. They go on waiting, and their answers are judged; all else is as before.

With both fixes, 70 storms ran beside 1.6 million commits, 30 of them in scrubs and 20 in backups. The only broken claim was one more reservation's 57P03.

**At 40750a0,** the same rounds ran for as long as there was time, at a load of 75 to 90: 17 of the 31, with the trades, storms, lone copies, large work and changes of disks. In 166 episodes and
4.2 million commits nothing was lost and no answer was wrong. Both rounds with trades missed the 0.25 s of a drain (P31).

## The whole check at 40750a0

Another independent review ran it all: strict, with debug assertions and a quarter of the default load, four clusters at once on ten cores of their own, which they saturated.
It had every trade, and every fault but `thousands-of-epochs`: 31 rounds, 273 episodes and 4.7 million commits. **Nothing was lost, no answer was wrong, nothing crashed or hung,
and no healthy instance was evicted.** Seven rounds broke these promises:

| promise | what happened |
|---|---|
| P41, P56, P70 | In three of the four rounds with trades, reservations lost their runs for 9 s and got 57P03 with no fault. |
| P70 | Once, two reservations on one instance ran again in turn, a second apart, and all requests of the other instances stood still for 4.5 s, until the last had committed. Two small transactions got 57P03. Probably the loser kept the catalog's page while it waited for the other's turn; that is read from the code, not shown. |
| P31 | 18 of 22 drains missed their 0.25 s: they took 0.29 to 0.52 s, and 1.4 to 4.3 s beside the trades. [That is mostly the load](../bugs/a-drain-stalls-payments.md#on-cores-that-are-not-saturated). |
| P30, P32 | Beside the trades, two kills took 2.2 and 2.5 s, and five refusals 10.1 to 11.1 s. Those requests had waited for 1.5 to 4 s before their faults came. |

The two rounds of faults with all trades were then repeated with the ten cores for one cluster, and with the two fixes below. In 32 episodes and 550,000 commits every promise held,
but for one drain of 0.256 s. Kills stalled payments for 0.23 s at most, no refusal took over 8.9 s, and no reservation got 57P03.

**The list and the documents.** docs/promises.md has every line of the saved list unchanged. Each test, fault and trade that it names exists, and each row of the README's known issues has its test.
Two promises were broken where no judge looked closely enough, and are mended: [P49](../bugs/status-told-its-own-timeout-as-a-fact.md) and [P76](../bugs/a-stranger-had-twelve-seconds.md).
docs/guarantees.md allows a sick instance 12 s in some cases, where P30 has 4 s. The README lacked two of them: one that is deadlocked while busy, and blocks that miss a vote disk while other instances miss disks too.

**The changed test above** was rightly changed, since no request to a stopped process can be answered. But it no longer failed if the reuse of the runs took 45 to 90 s. Now it does again:
always in a strict run, and otherwise once 30,000 payments have been settled, which with the usual load takes an idle machine 30 s. In seven episodes the reuse took 1,700 to 11,800 payments, and 3 to 35 s.

**At 8c78c262,** which lets a starving reservation hold its sequence, three short rounds with all trades shared the ten cores: eight faults, two storms and 192,000 commits. Every promise held.
They had no drain with a bound, and are too short to show that the stall of 4.5 s is gone.

## After the last fixes

Two more independent reviews repeated the check: strict, with debug assertions and a quarter of the default load, several clusters at once on 32 cores that other work saturated.

| commit | machine's load | what ran | lost, or wrong |
|---|---|---|---|
| 21d0603c | 44 to 92 | 20 of the 31 rounds, with the trades, storms, lone copies, large work and changes of disks: 177 episodes, 3.9 million commits | No row was lost. Once `pg_stat_activity` left out a live session of another instance (P77). [That is mended](../bugs/a-late-instances-sessions-were-left-out.md). |
| 32ea6ba0 | 52 to 167 | every trade, and every fault but `thousands-of-epochs`: 31 rounds, 271 episodes, 6.1 million commits | **Nothing.** |

Nothing crashed or hung, and no healthy instance was evicted. The only other promise that was broken is the 0.25 s of a drain (P31), a known issue on saturated machines:

| commit | what happened |
|---|---|
| 21d0603c | 14 of 16 drains missed it, at a load of 62 to 92: 0.57 to 1.2 s beside the trades, and up to 0.37 s beside large work. |
| 32ea6ba0 | 7 of 18 missed it, all beside the trades and at a load of 52 to 100: 0.29 to 0.91 s. While the drained instances returned, the slowest payments took about as long, 0.28 to 0.84 s. |

Three returns took over 10 s where the audit sets no bound, as a victim may be kept out: 13.9 s after `crash-loop`, and 13.7 and 20.9 s after a `storm-in-move`. Those rounds passed and kept no logs, so none was traced.
The customer's scenarios were not repeated. c572a3d4 and 32299ae6 came after this check.
