# One disk that dropped a filler stopped recovery

**How it showed.** While its mirrors were away, a disk dropped the filler after the end of a log on its first lap. The mirrors had never had it. So the place held zeros on every copy, which passes for a destroyed
last block, and recovery needed `--give-up-damaged-log-ends`. That stayed so after the mirrors had caught up, for as far as fillers had been written ahead.

**Cause.** Sealing took every such place to have held a filler on two disks.

**Fix.** While a log may have one copy, its writer already notes its end before it acknowledges anything. Those notes are now *binding*: it goes on with them until it has made one that says that it stops.
It makes that once the log has two copies again and it has written the fillers anew. If the last note is binding and the log reaches it, no commit can lie in the damaged place, and sealing goes on.

**Tests.** In redo's `lone_copies`, `a_filler_that_the_lone_copy_has_dropped_stops_no_recovery` and `nor_does_it_after_the_mirrors_have_caught_up` gave the error before the fix.
`a_later_commit_that_turns_to_zeros_on_every_copy_is_still_an_error` guards the other side. The random orders of `liar` had excused this error, and no longer do.

**Still open.** A writer may die before its first binding note, at such a place. And if the lone disk drops both the filler and a block that is then cut, the zeros stay until a scrub or the next lap, which may end just there.
Both look like a last block that two disks have destroyed, so they stay errors. The first has `known_issue_a_dropped_filler_stops_no_log_whose_writer_dies_before_its_first_note`,
and the second `known_issue_nor_one_that_has_come_round_its_ring_to_that_place`. `liar` does not excuse the first, and meets it in about 1 of 1,000 histories (seed 1407).

Seed 2133 is a third way, which an independent review traced. The filler reaches two of three copies, one disk drops it, and the other leaves as the writer dies. The third copy returns first, and keeps its zeros, as its
source has the same. When the sound one returns and is compared in full, its filler is set aside, since it may have missed a write. That too looks like a last block that two disks took and destroyed while the third was away.
It has `known_issue_nor_one_whose_third_copy_catches_up_from_the_disk_that_dropped_it`.

**Attempts.** Each was written, and run against the 79 simulated tests of `redo`. None was kept.

| attempt | known issues that then pass | what is wrong with it |
|---|---|---|
| Sealing goes on at a damaged place if a log has ever had one copy. | all three | It loses a commit in silence: `a_later_commit_that_turns_to_zeros_on_every_copy_is_still_an_error`. |
| A filler that is set aside is believed. | the third | It loses a commit in silence. No test saw that, so `a_commit_that_two_disks_have_destroyed_is_an_error_beside_the_filler_of_a_third` was added, which fails with it. |
| The control node stores the last log's end, makes a binding note for the new log, and only then opens it. The writer begins bound. | the first | In seed 8 of `nothing_vanishes…` recovery stops at a place that a resync had set aside. That may be the third way, but was not traced to the end. 300 fresh seeds pass. |
| Each writer mends its whole ring, as a scrub does, once the logs have two copies again. | the second | No test broke, nor 300 fresh seeds of `nothing_vanishes…`. But the writer stops noting before the mending ends, so this only shortens the danger, and it reads every ring in full each time. |

The last two lost nothing, and are the ones to finish: the writer would have to stay bound until its ring is mended, which was not tried. They change how every log begins and how every resync ends,
and the tests of the crates above `redo` were not run with them. A note that wrongly binds would turn this error into a silent loss.

**Cost.** When a log regains its second copy, one more note, and on the first lap commits wait for one write of at most 64 fillers. The last number of a log's note is now twice the epoch, plus one unless it binds.
Only disks of the epoch record's format 7 have such notes.
