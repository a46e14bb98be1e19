# Checks of 0.5.0

All these ran on 391f9ebf, on a busy machine.

| check | outcome |
|---|---|
| The whole audit, with `--lenient`, 3 clients and a debug build | 32 of 34 rounds held. In the other two, a disk's move had nothing to move, or ended before its fault. A leaving disk is now given data first; no round has run with that. The planted bugs were not run. |
| 600 fresh seeds of `every_promise_is_kept` | All passed. |
| 60 fresh seeds each of nine other tests of the whole stack | Two failed. Seed 910006 of `one_bad_disk` stops, and is a known issue. In seed 910033 of `pipelines`, by reading, the test read on after a 57P01. |
| The 120 reproductions of earlier releases' bugs | 118 pass. Two no longer set themselves up. |
| Ten scenes of failures | Seven pass. A cold start without one of four hosts is a known issue. A surviving site serves after `sites open`. Beside a third site 100 ms away, a payment takes 2 ms if that has only a vote, and 122 ms if it holds data. |

The scenarios now judge the strict claims too, but have not been run so.

## Tests with their mends taken out

These then failed: the biased latch, a standby's minority, `latest`, the collector's queue, and the two new tests on real threads, of the clock and of the endings of notes.
The payments on real threads abort with `SlotOutlivesVersion` planted. **Two still passed,** so they are not shown to guard their mends: `LOCK` after `ROLLBACK TO` on a hub, and the second break after a restart.

## Independent tests of 0349a40b

Four tests of an hour each ran on an optimised build, on a saturated machine. Two of them recorded 4.6 million successful requests under 940 faults, and found no lost, doubled or stale row.
They made 18 finds, nearly all in plain use. Of 278 promises, 121 were kept, 107 kept as far as they were tried, 19 broken, and 31 not judged.
Those 31 need more of the machine, an installation or a delayed link, or are targets of speed; eight were just not tried.
The records were not repeated after the fixes of those finds.

One verdict is a conflict of two promises: a `READ ONLY` transaction that asks for `READ COMMITTED` cannot both see new commits and keep one snapshot. It gets the level that it asks for, as on PostgreSQL.

Five more tests of half an hour each tried the fixes, and found twelve regressions. Eleven were mended or undone. One stays, since it replaces a wrong answer: a locking cursor beside a busy table that it does not lock takes quadratic time.
No independent test has tried the mends of the last regressions.

## Planted bugs on real processes

Nine of the ten tests that only `make audit` runs were run on 86440428, on a saturated machine. Eight passed, among them the one for `StreamForgetsSpool`.
**`ConstraintIgnoresLateRows` went unseen in six rounds,** so `PatchIgnoresLateKeys` after it was not tried. That was not traced. The test of the largest cluster was not run, nor was ThreadSanitizer.
