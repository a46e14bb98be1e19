# Two disks speak for a seat that has just moved

**Problem.** A block may have counted on the seat's old disk or on its new one. To end a log with another seat away, both must deny it, and the new one could not until its ring's owner had written there.

**Options.**

| option | verdict |
|---|---|
| Move no online seat while another is away | Kept for earlier levels. A disk can still leave just after the look. |
| Each owner writes its reach and cut mark to the new disk before the epoch | It needs a round to all members, misses the rings of instances that are down, and a late write could land on the real reach. An ordinary reach would also deny alone what only the old disk has. |
| **The control node marks the ring's head as untouched when it zeroes it** | Chosen. No member knows of that copy yet, so nothing races, and every ring gets it. |

No disk is sent a block before its reach is written, so the mark denies every block. It does the same for the directory and the cut mark, whose places it fills.
It counts only together with the old disk, only for the seat that moved last, and only if no other seat shares the old disk's failure group. The pair is then one witness that one liar can spoil,
which is what `quorum::tests::nor_does_it_hide_one_after_seats_have_moved_to_any_groups` assumes of a moved seat.
