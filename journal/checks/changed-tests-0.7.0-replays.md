# Changed tests of 0.7.0: replays

Both demanded what is now a bug. An independent reader found the tests below as strict as before.
The random mix of `compatibility/serial` has also gained new forms of request, and no assertion was removed from it.

| test | before | now | why it is as strict |
|---|---|---|---|
| `a_loop_of_updates_is_watched_only_so_far` | A loop of deferred updates was answered for 200 rows, and committed 201. | The commit gets 40001, and no row is changed. | If the late row went unwatched, the commit would succeed with 200. |
| `a_report_goes_on_if_it_misses_another_name_than_that_of_a_copy` | The report got a null for a table that had been created since its snapshot. | It asks for a name that does not exist. | It still misses another name than the copy's, after the same changes of schema. |

`batches_draw` has got one more assertion, and keeps its others. Its planted bug was caught only by a 57P03 in one seed of four, which a change of schedule took away. The test did not count the runs
that are lost by waiting for a cycle to end. Eight sound runs had 787 of those together, and four with the bug had 7,143. A run may now have 960.

`each_execute_has_its_own_time_which_follows_the_waits_before_it` got 23505 in one seed, in which both sessions ran on the hub. The lock then changes hands within one simulated microsecond, so the holder's note and the waiter's
had the same time, which is their key. The holder now stores its time less a microsecond. The waiter's time must still be no earlier than the holder's, and its two notes must still differ. A second reader has yet to confirm this one.
