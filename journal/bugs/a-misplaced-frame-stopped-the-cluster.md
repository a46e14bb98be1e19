# One misplaced frame of the metadata stopped the cluster

**Found by** an independent test of the disks.

**How it showed.** After the control node's end every instance gave up with "the log is out of order", although four copies were whole.

**Cause.** A frame does not name its place, and the first copy's header was the only one tried.

**Fix.** Each header that some copy has there is tried, until one follows the sequence. That which most copies have comes first, and then that which is found nowhere else.

**Cost.** None.

**Tests.** `a_misplaced_frame_is_damage_like_any_other` (storage).
