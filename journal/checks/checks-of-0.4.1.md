# The checks of 0.4.1

By somebody who had written none of the system, on a machine with a load of 100 to 300 on 32 cores. 1b5e04a4 is 0.4.0, and 4a9e70c2 is the last server code that was checked. c9224d18 and 9730d8bf lie between.
The last release build that was checked is c606aecd. It lacks the later changes to flushes above spared runs, to turns, to the hub's width and to filling a vote disk.

**No row was lost and no answer was wrong. One seed lost a part of a plain file, with an error, and that is [open](../bugs/dropped-checksums-on-three-vote-disks.md).**

## Seeds

Each ran once, between 1387160000 and 1387192786, in builds with debug assertions. **The aim of 20,000 seeds of the whole stack under random faults was missed by far:** those are the rows down to the first sum.
They cost 1 to 40 s each. Most of the other seeds take a fraction of a second.

| test | 1b5e04a4 | c9224d18 | 9730d8bf | 4a9e70c2 | all |
|---|---|---|---|---|---|
| `archives::a_backup_is_overtaken_if_the_redo_is_faster_than_its_limits` | 0 | 0 | 34 | 25 | 59 |
| `archives::an_archive_gives_every_tree_and_any_moment_whatever_fails` | 20 | 10 | 5 | 5 | 40 |
| `backups::backups_are_instants_of_history_and_can_be_restored` | 24 | 7 | 6 | 8 | 45 |
| `backups::backups_share_runs_and_finish_while_those_come_and_go` | 23 | 9 | 18 | 7 | 57 |
| `batches::batches_have_a_serial_order` | 144 | 71 | 33 | 36 | 284 |
| `calm::nothing_is_refused_without_a_cause` | 49 | 23 | 14 | 10 | 96 |
| `every_promise_is_kept` | 113 | 28 | 21 | 7 | 169 |
| `feed::a_slot_gives_the_tables_whatever_fails` | 24 | 10 | 12 | 6 | 52 |
| `feed::a_slot_gives_the_tables_while_they_are_divided_into_ranges` | 13 | 4 | 10 | 4 | 31 |
| `feed::a_slot_gives_the_tables_while_they_move_among_homes` | 17 | 4 | 7 | 2 | 30 |
| `homes::any_instances_may_die_while_trees_move` | 11 | 7 | 4 | 5 | 27 |
| `intake::jobs_and_their_rivals_have_a_serial_order` | 136 | 58 | 70 | 38 | 302 |
| `office::large_work_has_a_serial_order_beside_small` | 83 | 23 | 13 | 16 | 135 |
| `office::large_work_has_a_serial_order_on_the_homes_of_ranges` | 71 | 15 | 13 | 17 | 116 |
| `one_bad_disk::five_vote_disks_outlast_all_that_the_budget_says` | 47 | 17 | 28 | 16 | 108 |
| `one_bad_disk::nothing_is_lost_and_no_answer_is_wrong` | 61 | 25 | 14 | 9 | 109 |
| `one_bad_disk::writes_that_are_lost_while_the_mirror_is_away_give_no_wrong_answer` | 66 | 23 | 33 | 15 | 137 |
| `pipelines::pipelines_keep_their_order_through_any_fault` | 134 | 47 | 39 | 33 | 253 |
| `retention::twins::a_horizon_is_as_good_as_a_delete_on_the_homes_of_ranges` | 23 | 5 | 11 | 5 | 44 |
| `retention::twins::a_horizon_is_as_good_as_a_delete` | 33 | 12 | 19 | 11 | 75 |
| `rivals::locks_exclude_and_draws_are_in_order` | 83 | 37 | 24 | 24 | 168 |
| `sites::every_promise_is_kept_while_sites_come_and_go` | 37 | 11 | 8 | 13 | 69 |
| `standbys::a_standby_has_every_row_and_takes_over_whatever_fails_on_either_side` | 12 | 5 | 8 | 6 | 31 |
| `standbys::both_clusters_may_have_homes_of_ranges` | 9 | 4 | 4 | 4 | 21 |
| `tenants::any_instances_may_die_while_ranges_move_and_are_flushed` | 15 | 8 | 3 | 2 | 28 |
| `tenants::the_calls_of_a_pipeline_commit_once_and_in_order_while_their_homes_fail` | 5 | 2 | 2 | 2 | 11 |
| **those above** | 1,253 | 465 | 453 | 326 | 2,497 |
| directed simulations of the whole stack, 247 tests | 7,372 | 1,799 | 2,025 | 19 | 11,215 |
| simulations of `session`, 451 tests | 1,493 | 6,009 | 432 | 0 | 7,934 |
| `pages`: `budget` | 197 | 155 | 78 | 0 | 430 |
| `redo`: `budget` | 393 | 211 | 246 | 191 | 1,041 |
| `redo`: `liar` | 3,912 | 2,400 | 1,200 | 900 | 8,412 |
| `storage`: `budget` | 468 | 235 | 300 | 231 | 1,234 |
| **all** | 15,088 | 11,274 | 4,734 | 1,667 | 32,763 |

29 seeds failed. None of these tests was changed. Seeds are given by their last five digits, after 13871.

| test | seeds | cause |
|---|---|---|
| `one_bad_disk::writes_that_are_lost…` | 73864 at 1b5e04a4 | **The system's:** [dropped checksums on three vote disks](../bugs/dropped-checksums-on-three-vote-disks.md). |
| `reports::a_report_that_is_slower_than_the_writer_ends` | 70638 at 1b5e04a4 | **The system's.** It pursued 1,347 rows of splits that their parents lacked, and missed its 10 s. By those probes it is the known issue of a report on an overloaded instance. |
| `takeovers::no_transaction_that_began_on_a_standby…` | 70626 at 1b5e04a4; 90927 at 9730d8bf | `promote` returns before every member has heard of its epoch, so a write in the next milliseconds still got 25006. Only the first seed was replayed. |
| `pages`: `budget` | 77031 at c9224d18 | Two of three vote disks were blank, so the cluster rightly waited. No epoch could say so, and the test took it for settled, and then for hung. |
| `minorities::disks_that_were_only_cut_off…` | 73258 at 1b5e04a4; 78820 at c9224d18 | By the first one's log, the pages' checker remembers a version from the history that `sites open` gave up. The test beside it drops that checker for this reason. |
| `pipelines::nothing_is_run_after_an_unknown_outcome` | 70201 at 1b5e04a4 | 57P01 where the test expects 08007. That is right if the call had not begun, as when it is not in the first one's chain. **That is inferred; the log does not show it.** |
| `pipelines::a_call_that_is_sent_again…` | 72520, 72528 at 1b5e04a4 | The probe for the second fault was not reached, and the call committed. |
| `reports::a_reader_that_the_last_leaf_outruns…` | 70558, 74815 at 1b5e04a4 | The test's own check that its reader was outrun. |
| `upkeep::a_run_without_a_file…` | 68446, 70161 to 70163 at 1b5e04a4 | `check` and the scrub reported the deleted run, but a count gave 300 and not XX001. That instance had counted the rows before, so it presumably had them cached. Its writer adds 10 rows each 100 ms for 3 s. |
| `backups::a_restore_s_rate_grows…` | 62098, 62100 at 1b5e04a4; 78222 at c9224d18 | In the first, the restore ended after 7 s, and the test went on waiting for its first block of a run. That seed's settings make none, by its log. |
| `disks::a_change_of_disks_beside_busy_files…` | four at 4a9e70c2 | It is written for every third seed. In these the scenario brings a second operator. |
| `stalls::a_role_keeps_the_writers…`, `status::a_stall_that_has_ended…` | three each, at 1b5e04a4 | They use the seed as an instance's number, and as a time. |

`both_clusters_may_have_homes_of_ranges` passes seed 10 at 1b5e04a4, where it has another history. The test still asks too early whether the standby is broken. No fresh seed met that.

## The reproductions of earlier bugs

There are 120. 113 passed at once on 1b5e04a4, and 114 on c606aecd. The 18 cases of applications' answers gave PostgreSQL's output on both.

| script | 1b5e04a4 | c606aecd | what followed |
|---|---|---|---|
| `huge-password`, `report-stops-payments` | the longest payment took 336 and 1,122 ms, against 250 | 338 and 410 ms | **Not shown to pass.** Twice more, at a load of 300, each took 2 to 5 s, and a control without the offender beside it as long. |
| `limping-hub` | 1,311 ms | passed | |
| `index-join` | passed | 598 ms, against 200 | Three more runs took 61 to 73 ms, and 52 to 97 on 1b5e04a4. |
| `rolling-restarts-wedge-the-cluster` | too few epochs in its time | passed | |
| `busy-disk-network-evicts-healthy-instances` | `nft` was missing | passed | It passed on 1b5e04a4 once that was installed. |
| `dead-disk-beside-a-slow-mirror…` | passed | the script hung in its own exit, having swallowed a signal | It passed when run again. |
| `one-bad-disk-rolls-back-the-files` | expects two copies of the metadata | the same | A copy that allows more passes on both. See also `storage`: `budget`. |
| `failing-instance-is-readmitted-for-ever` | its three sound instances do not start with rings of 240 MiB | the same | With 150 MiB it passes on both. |

## Against PostgreSQL 15

| check | 1b5e04a4 | c606aecd | 4a9e70c2, debug build |
|---|---|---|---|
| queries, with the same answer | 51,915 | 19,788 | |
| seeds of changes | 286 | 113 | 95 |
| calls of functions, with the same answer | 146,381 | 181,168 | |
| sessions | 1,200 | 400 | 400 |
| interleavings | 480 | 400 | 400 |
| migrations that committed | 618 | 576 | |
| large work: three phases, pairs, races with faults and with a queue | one seed of 60 s each | one of 90 s each | |

The only different values are of `right(text, -2147483648)`, as before. At the edges of the types, some calls are accepted or refused by one side only. Two migrations on c606aecd differ by PostgreSQL's own 42804 from an old plan.
The scripts excuse refusals: about 7% of the queries got 0A000, and under 1% got 54001. Large work ran with its real thresholds only.

## Models, fuzzing and draws

- The six checks of `make model` passed at 1b5e04a4, in a debug build. They were not repeated.
- The 72 fuzz targets of 1b5e04a4 passed 100,000 inputs each. Thirteen were added for decoders that had none. Those of temporary files, which only their writer reads, still have none.
- At 4a9e70c2, 86 of the 87 passed 100,001 (the six of `syntax` and `value` in a build of an hour before). `fuzz_greetings` failed on an offer of only the level before, which is rightly accepted. Its oracle was mended, with no second reader, and it passes a million.
- Three draws of the property tests passed at 1b5e04a4, and of the comparisons of expressions and queries at about c9224d18.

## Known issues that had no test

| issue | now |
|---|---|
| An instance stays `joining` | Reproduced and [mended](../bugs/a-newcomer-stays-with-another-history.md). |
| A cycle of lock waits on a hub | Reproduced, also as 40P01, and [mended](../bugs/yielding-without-end.md). |
| A report with `IN (…)` | The 57P03 did not show, but an ignored timeout did. [Mended](../bugs/a-report-was-overdue.md). |
| A crowd of connections | Open, with a test. |

Beside the crowd, on one busy processor, another client got 30 to 449 answers in 3 s, and 8,000 to 16,000 alone. Five of eight runs got under 100.
One line was tried: a request yields while it holds its place in the gate, so that the crowd queues there. Eight runs then got 326 to 481.
It was left out, since it may slow the payments of a role that is held back, and this machine could not measure that.

0.4.0 had no fixtures. Its disks, backups and archive are now kept, and four tests open them.

## Not run here

The audit, the scripts of failures, the applications' features, `make demo`, a fresh clone, and real power cuts.
