# A copy of a disk outranked a stamp that was raised after it

**How it showed.** [Another change](a-label-outlived-its-block.md) shifted the histories of `three_or_five_votes_move_again_and_again…`. In seed 14 a disk that was put back from an old copy
passed for restarted. Such a disk is not compared in full, and can lack writes.

**Cause.** A new stamp was chosen from the disks' headers, which a server answers from memory. While a fence or another stamp is being written, the device is ahead of that.
A copy made then already had a stamp as high as the one that was raised afterwards, or higher.

**Fix.** The headers are asked for by a durable request that changes nothing, and so waits behind the write that is under way. If that was a later epoch's fence, the stamp is raised in that epoch.

**Test.** `disks::a_stamp_outranks_one_that_was_being_written_when_it_was_asked_for` failed in every seed before. Where all writes of one place take turns, seed 14 fails without the fix and passes with it. That proves little, since the fix changes its course.

**Cost.** A stamp can wait for the writes of a header that came before it. No message or format changed.

**Review.** An independent review did not break it, and saw the test fail without it. The three tests of `random` pass on 150 fresh seeds each, and `three_or_five_votes…` on 150 more where all writes of one place take turns.
The tests of `disks`, `slow` and `late` ran on six fresh seeds. Two of `late` fail there, since the seed chooses a lateness that they were not written for; of 40 seeds, the same ones fail without the fix.

The rest was read. The request takes the lock that every write of a header holds until its result is in memory. A write of a stamp that fails ends the boot, and a later epoch then outranks it.
The next round takes that lock too, by the same detour, so nothing can hang that could not before. The last round needs only the boot. A restarted disk's stamp comes from its device, ballots read `recorded` under the lock,
and a fence waits behind the notes of those whom it drops.
