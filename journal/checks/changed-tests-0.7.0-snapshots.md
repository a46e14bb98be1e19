# Changed tests of 0.7.0: snapshots and the configuration

| test | change | why it is as strict |
|---|---|---|
| `a_move_is_as_quick_without_a_key_and_a_slow_one_keeps_to_its_timeout` | Its second half turns windows off. | It needs 300 lookups that each wait for the other members, to show that a timeout ends them. With windows they take 3 ms in all. The statement, the limit and the assertion are the same. |
| The tests of `config/parse.rs` and `config/edit.rs` | A file with two or four votes is no longer a mistake. | Refusing it was the bug. `the_lost_disks_of_an_opened_site_can_be_replaced` requires that a format still refuses it. |
| `deletes_that_do_not_fit_leave_a_standby_readable` | It has two more seeds, in which the deletes arrive as a backlog. | Its own two seeds are unchanged, and pass. But they no longer ran out of room, which the test demands of some seed: only one schedule in six does. |

An independent reader found the first two as strict. The first no longer covers windows, so the reader ran a timeout of 500 ms with them on real processes, and it held.
