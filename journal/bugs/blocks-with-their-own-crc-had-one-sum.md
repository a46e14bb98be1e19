# All blocks that end in their own CRC had one checksum

**Found by** an independent test of the disks.

**How it showed.** One disk dropped a write to a plain file of such blocks. The old block was served, and the scrub copied it over the new one.

**Cause.** The sum was a CRC-32C, which is constant over a message with its own CRC appended. The other checksums cover a label too, or are compared only for damage.

**Fix.** From level 5 on sums are written with XXH3, and either kind is admitted. So old files need no migration, and each later write is guarded. An old sum that fits two different copies gives an error.

**Cost.** Rot passes once in 2^31, not 2^32. Nothing can find a write that was lost so. **Open:** while its mirror is away, an old sum still admits a misplaced block of that kind.

**Tests.** `a_lost_write_is_noticed_although_the_blocks_end_in_their_own_crc` (storage).
