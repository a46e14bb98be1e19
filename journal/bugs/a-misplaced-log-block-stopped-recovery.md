# One misplaced block of a log stopped its recovery

**Found by** an independent test of the disks.

**How it showed.** One of five vote disks had a later block in an earlier one's place. After a kill nothing served, even after a restart.

**Cause.** Any higher number counted as a later lap, and any lower one as a denial, wherever it belonged.

**Fix.** A sector whose number belongs in another place of the ring tells nothing. The scrub mends it in free places too.

**Cost.** None.

**Tests.** `a_misplaced_block_is_damage_like_any_other` (redo).
