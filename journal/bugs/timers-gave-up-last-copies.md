# Timers gave up last copies

- A lane was checked as a whole, and then copied, which can take hours. Damage in between went to the new copy, and the absent disk's was freed. Each window is now checked after it is copied.
- Storage cannot judge the change stream's segments, and so believed them. Every database file's owner is now asked, and the stream counts its frames up to the collector's tip.
  A first attempt looked for frames as far as the file had anything but zeros, and missed a lost last segment.
- A vote that went back to a better disk left an online one without asking whether that had the only sound copy of a register.
- The timer decided to take a disk back, waited for an order to remove that disk, and then undid the order. It now decides in its turn.

The tests are in `storage/tests/simulated/mending.rs`, and `no_timer_gives_up_the_last_sound_copy_of_a_segment`.
