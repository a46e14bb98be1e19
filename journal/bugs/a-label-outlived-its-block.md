# A sound disk's label outlived its block

**How it showed.** An independent review of [the labels of logs](a-dropped-commit-beside-a-bad-mirror.md) sent a disk server two writes of one place at once, as a resync or a move and a log's writer do.
On a real file the server at once had the label of one and the block of the other. That is what proves a dropped write, so if the writer died just then, with its log down to one copy,
recovery could stop with no bad disk. That last step was reasoned, not run.

**Cause.** Labels changed in the order in which the device answered, and a device may answer first the write that it has made last. The simulator's devices never do, so no sweep could show it.
And zeroing erased labels only before it began, so a write that it overtook left its own.

**Fix.** Writes and zeroings of one place take turns in the server if either leaves a label, in the order in which they came (invariant 12 of `disk`).
To keep no label after a race would have been simpler, but a drop of that write would then be silent.

**Tests.** In `disk`: `no_label_outlives_its_block_when_two_writes_race`, on a real file, and `no_label_outlives_a_block_that_was_zeroed_as_it_was_written`. Both failed without the fix, in each run.

**Cost.** Each write looks through those under way. One that races with a copy waits for that copy's write. Neither was measured.

**An older bug that it showed.** At first all writes of one place took turns (on 8c78c262). That changed the histories of `cluster`'s tests, whose members all write one block, and seed 14 of
`three_or_five_votes_move_again_and_again…` then failed: a disk that was put back from an old copy, just as the votes moved, was taken for restarted and not for rolled back.
The turns have no part in that, and [it is mended](a-copy-outranked-a-later-stamp.md).

**Review.** An independent review read this, and ran nothing. A write waits only for earlier ones, which have passed the gate and have their places at the device, so there is no cycle, and those places bound the list.
A turn ends however its task does. Heartbeats take none. A fence waits for the same writes as before, but those of one place are now made one after another, and one may wait for 64 MiB of zeroing.
