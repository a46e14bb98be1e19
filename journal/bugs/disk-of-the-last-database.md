# A disk from before a restore passed for current

**How it showed.** A backup was restored onto new disks under the same cluster directory, and later one server started on its old device. If its
epoch fitted, it came online and old balances were served. If it was higher, every instance adopted its record and left.

**Cause.** Disks were compared by epoch and stamp alone, which repeat in another database, and in another history of the same one.

**Fix.** Invariant 11 of `cluster`. Each record has a `Lineage`: the random token of the format, and of the last 64 epochs at which a history
could have forked (cold starts, and ballots with a restarted voter). The record of every boot that is met for the first time is read before anything else of that disk is
believed. If it is not related to ours, the disk counts as absent, and `status` says why. A newcomer that met the odd disk first changes over
once a majority of the vote disks hold the other history.

**Tests.** `histories::a_disk_of_another_history_is_kept_out_and_left_as_it_is`, for each disk, ahead and behind, warm and cold; and those of `lineage.rs`.

**Cost.** The epoch record's format is 5, and disks of format 4 are refused. One more round trip when a disk has restarted.
