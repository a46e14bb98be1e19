# A sequence's `last_value` was ahead of its last draw

**How it showed.** A lone client drew twice within 50 ms, and read 3. PostgreSQL does that only under `CACHE`, or after a crash.

**Cause.** An instance takes a run of a busy sequence's values, and the sequence's row is the end of that run.

**Fix.** The reader asks the instance that holds the last run to drop what it has not used, moves the row back over that, and only then looks (`execute::surplus`).
A failure in between leaves a gap. Reads are compared by value, so a row that went back and came to the same value again would pass for unchanged, and a `setval` back
beside it could leave a stock that overlaps the row. A second key now counts the row's turns, and each going back checks it. The older `give_back` had that hole too.

**Tests.** `the_last_value_of_a_busy_sequence_is_its_last_draw` was a known issue. `last_value_is_the_last_draw_on_any_instance…` reads on another instance,
and `looks_at_last_value_beside_draws…` demands that no value comes twice.
`a_row_that_has_come_to_the_same_end_again_does_not_go_back` meets the hole above, and fails without the count.

**Not done.** Showing the last draw without moving the row: whoever sets a sequence by it would have the rest of the run given twice.

**Cost.** A look asks all members unless its own took the last run, and may commit once. It waits 1 s at most for that. The next runs are short again, which costs up to
14 commits. A new question between instances (protocol 35), and a second key in a sequence's tree (the catalog's format 8).

## The cases that were left

An independent review found no value given twice, in the simulator (`no_value_is_given_twice_whoever_fails_while_runs_are_taken_back`) or with real kills and pauses. It found the first
of these cases, which the known issue had not listed. Each test was seen to fail.

| it was still ahead | fix | test |
|---|---|---|
| with nobody drawing, if the last run was taken ahead of need, after another instance's | The reader asks on, until it comes to a value that was given. | `last_value_goes_back_over_the_runs_of_several_instances` |
| in a `READ ONLY` transaction | It asks like any other. | `a_read_only_transaction_sees_the_last_draw_of_a_busy_sequence` |
| for a role that may not draw | It asks, but has a run taken back only every 100 ms on each instance. | `a_role_that_may_not_draw_sees_the_last_draw_but_takes_few_runs_back` |
| with `CYCLE` | Each new cycle counts as a turn. | `last_value_is_the_last_draw_of_a_sequence_that_cycles` |
| while others draw | The reader is shown the value to which the row went back, not a later look. If a new run came between, it tries again. A stock remembers its last 16 answers for other readers. | `last_value_is_a_value_that_was_drawn_while_others_draw` |

**Cost.** A dump now asks the members about each sequence that has been used, and may commit for it. A silent member costs it up to 1 s for each, until that is evicted. No format changes.

**Left: ahead, never behind.** How far an instance has come in its run is only in its memory. Once it is dead, or while it is silent, nobody can know; only a commit for each draw would
keep that. PostgreSQL is ahead after a crash for the same reason. A reader that has lost to new runs four times, or has waited 1 s, is shown the row as it is: to go on it would have to stop the draws,
which a look must not do.

## After an instance was stopped

It took its runs with it, so `last_value` stayed ahead and the next draw left a gap. Once its clients are gone, it now does for each sequence in its stock just what a reader does, with the same checks.
`an_instance_that_leaves_hands_back_its_runs_of_sequences` was seen to fail without that, for a drain and for a stop at once. `no_value_of_a_sequence_is_given_twice_while_all_restart_in_turn` guards it.

**Cost.** Stopping takes up to 1 s longer. What has not been handed back by then is skipped, as before.
