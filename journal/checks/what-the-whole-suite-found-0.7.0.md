# What the whole suite found after the first fixes of 0.7.0

Any change of schedule gives the seeds other histories. These tests failed once all the fixes were together.

| test | why it failed | what was done |
|---|---|---|
| `a_local_lock_timeout_holds_on_a_hub` | A lock timeout of 500 ms took 640, in 5 seeds of 24. The lock's master began a new term during the wait, and the hub then waited its whole patience again. | The hub goes on with what is left. The test is unchanged. |
| `rot_in_pages_and_their_sheets_loses_nothing_whichever_other_disks_leave` | With three vote disks, one had rot in the filler that ends the metadata's log, and another left before a cold start. The cluster then rightly asks the operator. The test is meant to spare the logs of three vote disks, and spared only the redo logs. | It spares the frames of the metadata's log too. `nor_does_rot_in_the_logs_too` still damages them, and demands that the flag ends the stop with no loss. |
| `deletes_that_do_not_fit_leave_a_standby_readable` | Neither seed ran out of room any more. | [Two more seeds](changed-tests-0.7.0-snapshots.md), with a backlog. |
| `a_listing_of_columns_samples_no_table`, which is new | The simulator's drawn delays alone took it over its 100 ms, in 4 seeds of 24. | It runs without those. The limit is the same. |
| `another_version_is_told_ours` | It spells out how many levels are served. | It expects level 7 too. |
| `a_switchover_hands_over_all_that_the_clients_were_told` | Once, on a saturated machine, writes stayed stopped for two minutes. By the probes, the order of a killed `switchover` demoted the primary after the next command had looked. That one then waited for the standby to come within a second, so as to keep the stop short. | It stops waiting once the primary is demoted. No test forces that race yet. |
| `late_requests_of_an_earlier_command_neither_free_the_lock_nor_undo_a_backup` | Its server of S3 never listened, once. It kept no log. Probably another test's connection had taken one of the ports that were chosen for it. | A server that ends before it listens is started again on other ports. |
| `known_issue_a_crowd_leaves_others_their_half_of_a_starved_machine` | It did not fail as expected, once. It compares two rates on one processor, and heavy tests ran beside it, which probably lowered the first. | It has the machine to itself, and is otherwise unchanged. Alone it gave 16 to 31% in five runs, against its limit of 50%. |
