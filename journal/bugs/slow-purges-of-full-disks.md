# Deletes on full disks gave their space back late

**How it showed.** In a fresh seed of `deletes_of_rows_in_runs_give_their_space_back`, 89% of the space was back after 30 s. Later commits gave that seed another history, in which it passes, with a purge of 19 s.

**Two causes.**

1. Merges on tight disks take turns, and a turn ended only when its inputs had been kept a second for their readers. The new levels have more merges, and smaller ones.
2. Tombstones were flushed only while the disks were *full*, and all other flushes are put off while they are *tight*. A purge that overtook the deletes left the disks between the two. The last tombstones then stayed in their leaves until
   inserts had been refused again.

**Mend.** Such a merge deletes its inputs at once, and a late reader turns to the new runs. That purge now takes 9 s. On tight disks tombstones are flushed too, but one flush at a time, each when the last is buried.

**Wrong guess.** That the first was all. `a_purge_of_full_disks_does_not_wait_for_readers` got 83% back before it was mended, and 88% after. Its trace had no flush in all 30 s.
