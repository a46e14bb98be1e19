# All blocks that end in their own CRC had one checksum

**Found by** an independent test of the disks.

**How it showed.** One disk dropped a write to a plain file of such blocks. The old block was served, and the scrub copied it over the new one.

**Cause.** The sum was a CRC-32C, which is constant over a message with its own CRC appended. The other checksums cover a label too, or are compared only for damage.

**Fix.** From level 5 on sums are written with XXH3, and either kind is admitted. So old files need no migration, and each later write is guarded. An old sum that fits two different copies gives an error.

**Cost.** Rot passes once in 2^31, not 2^32. Nothing can find a write that was lost so.

**Old sums.** While its mirror was away, one of those still admitted a misplaced block of that kind. So the control node now reads all plain files when the upgrade is finalized, and renews each sum on whose block all copies agree.
The scrub and `check --repair` renew them too. Test: `old_sums_are_renewed_once_the_upgrade_is_final`.

**Tests.** `a_lost_write_is_noticed_although_the_blocks_end_in_their_own_crc` (storage).
At first [the renewal ended with its control node](the-renewal-of-sums-ended-at-a-restart.md).
