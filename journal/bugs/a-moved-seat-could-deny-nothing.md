# A seat that had just moved could deny nothing

**Found** by the simulator, and listed as a known issue of 0.4.1.

**Symptom.** One of three vote disks was away, and an instance died just as another's vote moved. Nothing served until the operator gave up the end of that log, although no disk had lied.

**Cause.** The new disk's rings were zeros, which say nothing, and what the old disk denied did not count. That left one denial, which may be a lie.

**Fix.** From level 5 on the head of each ring arrives marked as untouched, and a moved seat denies what both its disks do: [decision 631](../decisions/631-two-disks-speak-for-a-moved-seat.md).
Seats that are added when three become five have had no other disk, and deny alone. That, not a move, turned out to be what the known issue's test reached.
A change of seats that cannot be covered so waits while a seat that stays is away: at earlier levels, with fewer than three failure groups, and when five become three.
In those three cases a disk that leaves in the very moment of the change, together with a writer, can still stop the cluster.

**Cost.** Five blocks for each ring in a move, and a few reads in a sealing that follows one.

**Tests,** in redo's `moves`: `a_writer_may_die_as_one_of_three_seats_moves_and_another_is_away`, and `a_moved_seat_denies_nothing_that_either_of_its_disks_may_have_had`.
