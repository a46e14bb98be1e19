# A disk that was alive was given up when it was told to leave

**How it showed.** An independent review read it in the code. A disk that took over a second for a read, just as its removal was ordered, was listed as given up. If it later restarted, the moves went on without it,
and freed the last good copy of whatever its mirror had lost. The same happened to a disk that was dead at the order, came back, and restarted again.

**Cause.** [An earlier fix](a-dead-disk-is-waited-for.md) let a timeout decide, and nothing ever took a disk off the list.

**Fix.** The order waits until the disk has either served a read or been taken offline. Only the second gives it up. If neither happens in 5 s it counts as alive, which at worst makes a move wait.
A disk that comes back is taken off the list before its resync begins.

**Tests** (storage, `moves`). `a_disk_that_is_slow_when_it_is_told_to_leave_is_not_given_up` and `a_disk_that_was_given_up_and_has_come_back_is_waited_for_again`. Both failed before.

**Cost.** Such an order takes up to 5 s.
