# The audit of 0.6.0

An independent check of [the promises](../../testing/promises.md), with real processes.

## The strict run

All 35 rounds ran once on 9b5f2c7e, built as `make audit` builds it, at the default pace and four at once. They took 29 minutes and had 17.7 million commits. Two later fixes, of locks and of signal stacks, are not covered.
**No round lost a commit, gave a wrong answer, crashed, or evicted a healthy instance. But nine failed,** on waits, refusals and the release of space. **The machine was not idle:** its 32 cores had a load of 70 to 160, from these rounds, a build and other checks.
No round was repeated, so the machine's share in these failures is not known.

| rounds | finding |
|---|---|
| both with all trades | Changes of schema, and requests behind them, took up to 24 s, and one in each got 40001. `TRUNCATE` had not freed half of the runs when the audit gave up. The rehearsal below found the same. |
| five others | Drains, rolling restarts or an instance's removal stalled payments for 0.31 to 0.72 s, against 0.25. In one of them a write beside a migration got 57P03 during the restart, and in another a client was ended with 25P03 for keeping others waiting. |
| the one with full disks | A payment took 11.7 s in `clock-jumps`, against 2. **Not traced.** |
| one of single faults | `TRUNCATE` gave no space for 38 s. |

The ignored tests of `audit.rs`, which plant bugs, were not run.

**The scenarios,** at 40,000 a second on [separate machines](sixteen-against-four.md#3-and-4-the-scenarios), did not pass.

## A rehearsal on a busy machine

Thirty of the whole audit's 35 rounds ran, with every kind of fault that it has and 6 million commits. None showed a lost commit, a wrong answer or a crash.
**Six failed:** two through mistakes of the audit, and four on waits. The table has the causes.

The rounds ran from the test build of 95bbc2c1, and the last few from that of 129b35ef. The machine had 32 cores, at a load of 50 to 180.
Each round had four instances and `--clients 2 --thinking 60ms`, or 3 and 40 ms in the first three: a twentieth to a fiftieth of the default's pace.
They were judged strictly all the same, so that the judge's own mistakes would show. Outcomes were asked for wherever the whole audit asks for them, and were always right.

| finding | cause | now |
|---|---|---|
| 42703 in a restored backup, and for the drivers | The audit: two trades made one table. | [Mended](changed-tests-0.6.0-audit.md). |
| Drains stalled payments for 1.0 s beside the back office. | The audit: the payments waited for its own sleeping clients. | Mended. The other such round then held, with 0.12 s. |
| After an upgrade, the files could not be listed. | The audit: it used its own, older code. | Mended. The same round then held. |
| With all trades, 18 requests got no answer in 45 s; those shown were changes of schema. Many more took over 10 s, one that was sent whole got 40001, and 99 refusals or conflicts were unearned. | **Not fully traced.** A dozen sessions change the schema, each change conflicts with all others, and the losers wait in no order. The build was slow and the load about 170. | [A known issue](../../docs/known-issues.md). An optimised build passed strictly twice with all trades, but without faults: 60 s at a load of 100, and 75 s of the default pace at a load of 60. |
| In those two rounds `TRUNCATE` gave no space for 87 and 43 s. | Dropped trees are freed one at a time, there about five a second, and it waited behind some hundreds. Lost attempts at migrations probably made most of them. The optimised runs left no such backlog. | The known issue of saturated machines. |
| Drains stalled payments for up to 0.45 s with all trades, and 0.26 s on ranges. | Probably the machine: the same drains took 0.05 to 0.07 s in a plain round. | The same. |
| Three runs' space was reused after 70 s, against 45. | The light load: only work replaces runs. It took 5,411 payments, and the bound reckons with 30,000. | |

**New work.** The trade `owners` has an ordinary role migrate its schema, and grant and revoke under another's sessions. `loads` has three instances load interleaved keys into one table, beside a rival for those keys.
Both held through kills, a pause, a backup and a cold start. The first `loads` missed the planted `PatchIgnoresLateKeys`, since only loads contested its keys. With the rival, the first round caught it. No planted bug was tried on `owners`.

**The scenarios** ran leniently on an optimised build, with 500 payments a second, 50,000 accounts and 3,000 connections. The books verified in each.

| scenario | verdict |
|---|---|
| 1 | **Not passed:** the disks did 22,265 I/Os a second in the quietest 10 s, where 40,000 are demanded. Nobody was evicted. A kill cost 0.51 s, and the hub's pause 3.0 s. |
| 2 | **Not passed:** it took 59 s, and its load leaves it 52. None of 7,625 writes went astray. With no other clients an extension took 1.2 to 1.6 s. Its timing was left as it is, and it now prints how long each change takes. |
| 3 | Passed. The hub had 91% of the locks and 2.5 GB of redo. The disks refused its 45 late writes. |

**Not run:** five rounds that repeat faults on another placement (storms when spread and on the hub, single faults on homes, those of the hub when spread, changes of disks on the hub without `--sync-hosts`); `thousands-of-epochs`; the ignored tests of `audit.rs`; the default pace beside faults.
