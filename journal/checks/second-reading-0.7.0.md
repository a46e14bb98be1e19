# A second reading of the tests that were changed last for 0.7.0

The reader wrote none of these changes. This is by reading the diffs and the tests; none of them was run.

| test | was the old test wrong? | is the new one as strict? |
|---|---|---|
| `a_local_lock_timeout_holds_on_a_hub` | No. The system was fixed. | It is unchanged. |
| `a_switchover_hands_over_all_that_the_clients_were_told` | No. The system was fixed. | It is unchanged. No test forces the race, so the fix has no test that fails without it. |
| `rot_in_pages_and_their_sheets_loses_nothing_whichever_other_disks_leave` | Yes. Its comment says that it spares the logs of three vote disks, and it did not spare the metadata's log. | Its assertions and seeds are the same, and it damages less, only with three vote disks. `nor_does_rot_in_the_logs_too` still damages every kind of block. The new filter guesses: it spares any block that is no page and has zeros in three places, and nothing checks that those are only frames of that log. |
| `deletes_that_do_not_fit_leave_a_standby_readable` | Yes, in that it reached its case only by luck. | Yes. The old seeds run as before, and the assertions are the same. But the demand to run out of room is now met by the backlog, so a shortage under a live relay may go untested. |
| `a_listing_of_columns_samples_no_table` | Yes. It timed the simulator's drawn delays as well as the listing. | Yes. The limit and the assertions are the same. It has no planted bug, so nothing shows that a listing which samples still takes over 100 ms without those delays. |
| `another_version_is_told_ours` | It was out of date, since one more level is served. | Yes. It compares the same two bytes exactly. |
| `each_execute_has_its_own_time_which_follows_the_waits_before_it` | Yes. Two sessions may have the same microsecond, and nothing promises otherwise. | Yes, but for that tie. A waiter whose time is even one microsecond before the holder's gets 23505, and an earlier one is sorted first. Its own two notes must still differ. |
| `a_table_whose_triggers_are_disabled_during_the_switch_is_fenced_again` | Yes. It relied on the bug that left out every name with the import's prefix. | Yes. Only the name differs. It still proves that the trigger has fired, and that the last insert is refused. |
| `compiled_routines_take_nothing_from_their_callers_statements` | Yes. It demanded that kept routines make their caller's other statements fail, which was the bug. | **No.** It is stricter about the calls, which must all succeed. But the old one also showed that kept routines are bounded, and no test here does so now. `each_owner_has_an_allowance_of_its_own_which_comes_back` tests only the counter, and would pass if `Catalog::compile` never charged it. A test should compile more than the allowance, also through predictions alone, and check what is kept. |

## The tests that "Undo three guards" changed

None of these old tests was wrong. Each demanded right behaviour, and was changed because its fix was undone. So none is as strict as before.

| test | what changed | verdict |
|---|---|---|
| `in_read_committed_no_commit_fails_a_reports_cursor_over_a_stable_function` | The writer's case moved, unchanged, to a test that is expected to fail. | Nothing is hidden. The known issues list it. |
| `known_issue_a_lock_ends_with_the_block_that_an_exception_undoes` | It is expected to fail. | The known issues list it. It now stops at its first insert in `SHARE` mode. So it no longer checks that the outer `LOCK` survives the exception, which is right today and deserves a passing test. |
| `a_block_is_nobody_elses_whatever_is_stored_between_the_two_calls` | The case of a default's draw was replaced by that of a look at `last_value`. | **The old case is gone, and no test that is expected to fail took it over.** The new case is sound. |
| `a_block_of_one_does_not_set_the_sequence_back` | The case of a default's draw was replaced by a plain `nextval`. | **The same.** A `setval` to a value that a default has drawn can again set the sequence back, so that values are given twice. PostgreSQL does that too, and the manual's sentence was withdrawn. But the known issues do not list it, and the journal says that one test lost this case, where two did. |

The tests that this commit added weaken nothing.

## What was done about it

`an_instance_keeps_only_so_many_of_a_roles_compiled_routines` and `an_exception_undoes_no_lock_from_before_its_block` were added, and the journal now counts both lost cases.
A default's draw is not among the known issues, since it does as in PostgreSQL and the manual says so.
