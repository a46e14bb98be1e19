# One of two equally slow mirrors went offline

**Found by** `slow_disk::but_not_if_its_mirror_is_as_slow`, when an unrelated timer gave its seeds other histories. It failed in 3 of 21.

**Cause.** A disk's longest wait was compared with its mirror's at the same instant. Two slow disks can take the members' batches in different orders. To a member that is waiting for one, the other then looks idle.

**Fix.** It is compared with the mirror's longest wait of the last 3 s. The test, and its two neighbours, pass in 40 seeds of 40.

**Cost.** If the mirror has just had a hiccup, a slow disk goes up to 3 s later.
