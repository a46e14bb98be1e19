# One slow disk stopped all commits

**Found** on separate machines with 0.4, where it was not traced. An independent test under stress showed it with one disk that takes in 1 MB a second.

**Symptom.** Checkpoints took 20 to 30 s, a log filled, and nothing committed for up to 21 s. The same disk's death costs 0.1 s.

**Cause.** A write waits for every online mirror, and no log is cut before a round's last page is written. A disk went offline only if it was silent, stalled or failing.

**Fix.** Each member compares the oldest request of each disk with those of its mirrors (`mirror/laggards.rs`). While its log is three quarters full, it reports a disk that has been over half a second behind,
and eight times slower than all its mirrors, for most of two seconds. The disk then rests like any that has failed, for longer each time.

**Cost.** Its pairs have one copy meanwhile. Nothing is done if both mirrors are slow, or disks of several failure groups: checkpoints then go at their pace.

**Tests,** in pages' `slow_disk`: `one_that_lets_a_log_fill_goes_offline`, and `but_not_if_its_mirror_is_as_slow`.
