# Earlier releases' bugs, tried on 0.6.0

The reproductions of earlier releases' bugs were run in full on a5ca9c39, an optimised build without LTO. They use real processes on one machine.
Its 32 cores had a load of 50 to 140, so no time here is a figure. **None showed a regression.**

| reproductions | scripts | passed at once | passed once adapted, or alone | did not pass |
|---|---|---|---|---|
| bugs of 0.4.1 and 0.5.0 | 74 | 69 | 3 | 2 could not be set up |
| bugs of earlier releases | 120 | 117 | 3 | |
| failures that 20d960c could not handle | 10 | 7 | | 2 show, 1 could not be set up |
| cases from other people's applications | 51 | 44 | | 7 differ |

## Those that did not pass at once

| case | why | then |
|---|---|---|
| two with Debezium | Its role now needs `READ COMMITTED`, as announced. | Both pass with such a role. |
| a subscriber with a generated key | Its PostgreSQL had the port that the hub now takes. | It passes on another port. |
| garbage in the metadata, on two hosts | Two hosts are refused, as announced. | It passes with a third that votes. |
| an instance whose log does not fit | Not even the other three logs fit its disks, on 0.5.0 either. | It passes with larger disks. |
| a join of 20,000 rows within 200 ms | It took 242 ms beside five other scripts, at a load of about 100. | Run by itself it took 74 ms, and 82 on 0.5.0. |
| two upgrades from 0.3.0 | That release was not built, and the roll from it is gone. | Not run. `a_function_from_level_3_keeps_its_calls_also_in_a_backup` covers one. The other is about going back, which is no longer offered. |
| opening the last of two sites | Two hosts are refused. | Not run. `a_running_cluster_is_stretched_loses_two_sites_and_is_opened` covers it. |
| a cold start without one host of four | A known issue. | It shows on 0.5.0 too. |
| a third failure group 30 ms away | The script declares no sites. Its first run hung in its own relay as it ended. | The median payment takes 43 ms, and 42 on 0.5.0, where it asks for 25. |
| seven cases of applications | Six get 0A000. One needs a GIN index, which is only recorded, with a warning. | All are documented. |

## Random comparisons with PostgreSQL 15

Each ran for 60 to 100 s, and none reported a difference that it forbids.

| kind | size |
|---|---|
| queries | 17,368 |
| changes of rows and schema | 64 seeds |
| functions, operators and casts | 76,325 calls. 64 succeeded only here, 40 only there, and 69 got another error. The samples were extreme or malformed inputs, and one function that needs no schema here. The manual now mentions the extremes. |
| sessions; interleavings of three transactions | 270 of each, and 180 more of each after the fixes below |
| migrations beside writers | 381 committed, and 169 after the fixes |
| bulk transactions alone, racing, and under faults | one seed of each, and not a fresh one; 7 pairs; 49 among 18,448 small ones, through 17 faults |

After the fixes, 19 reproductions of SQL, locks, privileges and migrations were repeated, and passed.

## `make sweep`

Eleven fresh draws ran on the code with the fixes, and found nothing. All ran the two comparisons with PostgreSQL.
Draw 935696253 also ran all 653 tests inside the crates. Draws 429507206, 280303699, 778914242 and 31011060 ran the 274 of those that are fuzzers or in a crate with property tests.
Draws 631348930, 891755588, 208595194, 178974318, 843236865 and 989399450 ran none of them.

## Fixed beside this

[A deadlock without 40P01](../decisions/1200-the-oldest-cycle.md), [an `ALTER TABLE` that passed `ACCESS SHARE`](../decisions/1201-what-access-share-holds-up.md), and [four small ones](../bugs/four-last-differences.md).

**Not run:** the reproductions on an idle machine, or on the release's own commit; their controls; the bulk checks with lowered thresholds.
