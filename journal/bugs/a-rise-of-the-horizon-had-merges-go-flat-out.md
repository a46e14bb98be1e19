# A rise of the horizon had merges go flat out

**Found by** [the run on the largest ledger](../checks/separate-machines-0.4.md).

**How it showed.** A tenth of 286 GiB was retired at 40,000 payments a second. Within 35 s they were 5 s behind.

**Cause,** by reading. All that must be merged for expired rows was to be merged within 20 s. That was half the ledger, so each merge's pace was gigabytes a second, on the disks and links that commits need.

**Fix.** While a member's clients are kept waiting, and the disks have room, that debt gives a merge at most 51 MiB a second.

**Cost.** Under load, space comes back more slowly. No ledger of that size could be run again, so it is not shown that this was the whole cause.

**Tests.** `expired_rows_are_merged_flat_out_only_while_no_client_waits` (compaction).
