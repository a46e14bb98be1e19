# A report or `check` never reached the end of a growing table

**How it showed.** The guarantees said that `check` "may not end" under heavy writes, and nobody had found why. A test in which one client appends
wide rows showed it at once, with no fault: `check`, and a plain `SELECT count(*)` on another instance, ran for as long as the writer did.

**Cause.** A snapshot's reader copies leaves as they are now. It learns of splits from the parents, which hear of them a tenth of a second late, or from
the links, one in each round trip. A writer that fills more than one leaf in a round trip therefore always stays ahead. `SELECT max(id)` on a snapshot
follows the same links.

**Fix.** A reader that keeps meeting splits asks the other members which pages the links lead to, and which free pages their next splits will take, and
borrows all of those in one wave (`tree/src/pursuit.rs`). The last leaf is then among them. The answer is only a guess: each copy says itself whether it is
the next node, so no answer rests on it.

**Failed attempt.** The first version asked only at the end of a batch. A cached parent with gaps kept the reader on single links in the middle of one.

**Test.** The three tests `reports::…a_growing_table` of the simulation. Those of the report and of the check fail in every seed without the fix.

**Cost.** A new message, so protocol 35.

## A reader that is slower than the writer

**How it showed.** An independent review found seeds of `a_pursuit_misses_no_row…` (3 and 18) that never ended. A quarter of their splits are never posted, so the
reader fetched those leaves singly, and read a fifth as fast as the writer wrote. A pursuit only makes a reader faster, and any slow one fared the same.
Having it look in its own cache too did not help.

**Fix.** The walks are bounded.

- A node can be borrowed by its key from the member that has it (`tree/src/pursuit.rs`, `Pages::offer`). So the last leaf can be had however fast it splits.
- A long scan of a snapshot, in a tree that has changed, reads one batch from its far end and takes it back to the cut. The part in which that shows no row is its
  horizon, and the scan ends there (`transaction/src/snapshot/horizon.rs`). Deleted rows are among the before-images of that batch, or lie before it.
- When two batches of `check` end between the same two entries of a parent, it notes the last key before the second, and goes on there once it has passed that key. It meets
  every key that is in the tree throughout, and counts only what it has met. The search for leaks still accounts for every page that had been handed out when it began.

**Tests.** `reports::a_report_that_is_slower_than_the_writer_ends` and the tree's `a_check_that_is_slower_than_the_writer_ends_and_meets_all_older_keys` fail without the bounds.
`reports::a_horizon_hides_no_row_of_the_snapshot` guards the answers. They replace `known_issue_a_check_catches_up…`, which gave a check 5 s: in the seed that was traced,
the time ran out while it was still among leaves that were older than the check.

**Cost.** One more read of a leaf for each long scan of a changing tree. The messages of protocol 35 changed again.

## Growth in the middle of a scan

**How it showed.** With one old row beyond the keys that were being added, the slow report had no horizon, and never ended.

**Fix.** The read from the far end goes on: by one batch for each in which the scan has found only new rows. Keys that run away from the scan come towards that scout, so it passes the place.
It notes the stretches at the ends of its batches that have no row of the snapshot, and the scan leaps over one when it gets there.

**Tests.** `reports::a_slow_report_passes_rows_that_are_added_in_its_middle`, the known issue, fails without it. `a_leap_misses_no_row_of_the_snapshot` guards the answers.

**Cost.** A scan reads at most one more batch for each that gave it nothing.

**Left.** Rising keys at one place and falling keys at a later one could hold up the scan and its scout, if both outrun them. `check` passes a growing place only if it is faster, when the node
after that place is one that its copy of the parent does not list. No run has shown either, and neither was tried.

## A check behind unlisted leaves

An independent review ran `known_issue_a_check_catches_up…` again, with 50 s in place of its 5. Five seeds ended within 2.5 s, and three not at all. So the bounds have not mended that case,
and it is a known issue again. Whether those checks would have ended is not known.

A later review traced it. In the worst seeds the simulator drops a quarter of all posts of splits, as a death or a full backlog would. The reader fetches each such leaf singly, so a batch takes over
a second, and each stage of the check begins with a table that has grown during the one before. The test now runs two such seeds, and fails in both. Of 24 seeds,
`a_slow_report_passes…` runs out of its 10 s in four, and `a_report_that_is_slower…` in two. Two of the former are now a known issue as well. None gave a wrong answer.

**Failed attempts.** Both were written and run on the eight seeds, of which four failed before. Neither was kept, since they only race the writer.

- A member that is asked in a pursuit posts its splits at once, and a reader whose pursuit finds nothing fetches the parent again. Three seeds still failed.
- A batch with eight holes or more fetches all their first leaves together, for up to eight waves. Three seeds still failed, and two with both remedies. So did three of the report's four.

A cure would have to bound the work of each stage by what existed when the check began. That was not tried.

Of 30 seeds of `a_pursuit_misses_no_row…`, 27 passed. Seeds 3, 18 and 25 were stopped for their length. In 18 eleven reports had ended by then, all with the right answer, but the
table grows between them, and the last took 26 s.

## Growth in the middle of a gap

A change elsewhere gave seed 3 of `a_check_that_is_slower_than_the_writer…` another history, and it ran out of time. So did 3 of 40 seeds before that change.
The table grew before other keys, and the split just after that place had never been posted. So the gap's last key lay beyond the growth, and bounded nothing.

My first guess was that the last key is noted too late. Noting it before the parent's children left 2 of 100 seeds failing, and was not kept. The walk now notes one more
leaf from the gap's end with each batch, and skips what has since been added after any of them. 200 of 200 seeds pass.

## An old copy of a parent

`a_slow_report_passes_rows…` ran out of time with every split posted. The reader's cached parent lacked thousands of leaves between two that it listed. They had left the writer's cache,
so pursuits found nothing. Each was fetched by a search of its own, in 135 ms, and a search replaces its parent only at its second link.

A batch that keeps missing now fetches the parent again, and ends if that names a leaf which it lacks, so that the next fetches them together. With that alone 31 of 32 seeds pass.
The scout also goes on with batches of the scan's size, since all that is added before it passes the growth must be read. With both, 32 of 32 pass.

## Unposted splits

This time each batch of a failing seed was timed, step by step. The walks were bounded, but so slow that the table had grown manifold by the next stage.

| cause | fix |
|---|---|
| Each leaf that its parent lacks cost a round trip of its own. | A batch follows the links at all its holes together, for as long as there are several (`Forest::fill_holes`). The earlier attempt had only this. |
| So did those before a batch's first listed leaf, and after a parent's last. A scout meets them at every parent. | They are holes too. |
| A search that met a link among its cached inner nodes began again at the root, and walked along every node that the root lacks: 150 ms. | It starts from the cached nodes' guess, which follows their links. |
| The scout read one leaf, and then nothing until the scan had come to the growth. All that was added meanwhile had to be read. | It reads one batch as the scan comes to its full pace. |

Giving the scout four batches for each of the scan's gained nothing, and was not kept.

**Tests.** The three known issues pass unchanged: `reports::a_check_catches_up…`, `a_slow_report_ends_before_last_leaves…` and `a_slow_report_passes_leaves…`.

**Left.** With a quarter of all splits lost, some other seeds miss the tests' limits: 3 of 12 for the check, and 1 of 12 for growth in the middle of a report. Three of those four were run with longer limits.
The checks ended in 6 and 8 s, and the report in 14. With every split posted they take 2.6, 1.2 and 3.7 s.
`reports::known_issue_a_slow_report_keeps_its_pace…` loses three quarters of the splits, so that it needs no chosen seed.

**Cost.** A long scan of a changing tree reads up to 128 more leaves.
