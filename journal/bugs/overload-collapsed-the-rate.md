# Overload collapsed the rate, for as long as it lasted

**Found by** the figures of 0.3.0, 0.4.0 and 0.4.1.

**How it showed.** After minutes of more than it could carry, a cluster fell to a fifteenth of its rate, with payments waiting for `disk_read`.

**Cause.** A flush gave way after every eight leaves, so the busier the hub, the slower it went. An oversized tree had a fixed pace besides. Nothing slowed the payments.
The trees outgrew the cache, and then flushes missed it too, in waves of 64 leaves.

**Fix.** [Decision 690](../decisions/690-admission-at-the-pace-of-flushes.md): longer turns for paced work that has waited long, and a door on the hub's queue that lets in only what flushes carry.

**Cost.** Under overload, payments wait in the queue, and get 57P03 after 4 s. On a saturated instance a flush or a merge may take half a thread.

**Tests.** `what_flushes_cannot_carry_waits_and_does_not_outgrow_the_cache` (compaction), with the bug planted again; `paced_work_keeps_its_pace_on_a_saturated_instance` (runs).
