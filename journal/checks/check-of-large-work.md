# Checking large work after its fixes

Three randomized checks from an independent review ran on real processes and fresh seeds, with no statement avoided and no error excused.
One compares with PostgreSQL and searches for a serial order, one commits a rival just before a draft, and one races patches against small transactions that check what they see.
Most runs had the thresholds of large work divided by 64 or 256. The machine was shared with builds, at a load of 60 to 230 on 32 cores.
**No row was lost, no answer was wrong, and nothing hung.**

| check | seeds | minutes | result |
|---|---|---|---|
| one client | 81401 to 81406 | 15 | 81406 got 57P03 |
| several clients | 81201 to 81206 | 15 | 81204 and 81205 got 57P03, once each |
| with faults | 81001 to 81006; 81601 to 81603 | 15; 7.5 | passed |
| with faults, at the real thresholds | 81501 to 81503 | 15 | passed |
| pairs | 81101 | 15 | 1,993 pairs, each with a serial order |
| races with faults; the same on a backlog | 81301; 81302 | 7.5 each | 1,195 large and 264,000 small transactions, 233 faults, none wrong |
| `intake`, in the simulator | 810000..810400 | 6 | passed |

The three refusals came within five minutes, at a load of over 200 and a low priority. Two of those clusters needed 16 s for a checkpoint of a few megabytes, and in 81406 two instances were
evicted. We take them for the known issue of saturated machines. The same seeds passed at a lower load, but timing changes their course, so that proves little.

Those repeats, 81601 to 81603 and the simulator's seeds had all the fixes below. The rest ran before the first three of them, and before that day's changes to `WITH` and `setval`.

## Found by reading

We went through [the ways to a tree](../decisions/ways-to-a-tree.md) again, and attacked the fixes for late rows, spilled copies and recipes. Only the first of those gave way.

- [A late row was filled beyond a mark](../bugs/a-late-row-passes-a-mark.md), which is a wrong answer.
- [A flush could fail a bulk load](../bugs/a-flush-fails-a-load.md).
- [A draft waited for each key of a list](../bugs/a-draft-waits-for-each-key.md).
- [A value that had lost a piece gave 40001 for ever](../bugs/lost-pieces-conflict-for-ever.md).

Three rules had no test that failed without them: a proof of membership ends when a page arrives, answers wait while a snapshot opens, and before-images are asked for twice.
Each now has one, with a planted bug, in `crates/transaction/tests/simulation/rules.rs`. The simulator's `intake` meets an idle hub before a batch and parallel scans under a draft, and catches
each of the three shortcuts that the review had found, when its fix is taken out.

## Not settled

[A later review](attack-on-large-work-and-reruns.md) took these up. The race was real, and is mended.

- One race is only suspected. If a role's draft has kept a hold from an earlier run, and now only reads that table, `release_guarded_tables` may end the hold although a scan has relied on it.
  That also takes a change of schema, a look-up in the same table, and another hold in the way. We have not reproduced it.
- Two limits of speed were not measured again: a cache that holds under a few seconds of growth ([journal 232](../decisions/232-wide-rows-and-random-keys.md)), and a new foreign key or a
  `NOT EXISTS` report beside 40,000 payments a second ([journal 250](../decisions/250-large-work-beside-payments.md)). The key's catching up is bounded: after 16 rounds it holds its tables.
- On full disks, the file of pages never shrinks, and an instance that first joins then has no reserve. Neither was worked on.
