# Instances never found a cluster whose disks had all been replaced

**How it showed.** The audit replaced one disk after another, and then stopped everything. The instances' `cluster.toml` named only disks that were gone.
They stayed "joining" for ever. An eviction would have done the same, since each incarnation began from that file.

**Cause.** Disks that were added later are known from the epoch record, which can be read only from a disk that is known.

**Fix.** An instance remembers the other disks of its last view, across incarnations and, in `known-disks-ID.toml`, across restarts. If it is not in after a second, it asks those for a
record, and so does `status`. The memory only leads to the record, so it decides nothing. It must not lead to the database that a restore has replaced: it is dropped once the disks in
`cluster.toml` change, and a record of another history than the configured disks hold is ignored.

A host on which no instance ran meanwhile has nothing to remember. There `status` says that the file may be too old, and what to do.

**Test.** `instances_find_the_cluster_after_every_disk_of_their_configuration_was_replaced`, on real processes.

**Cost.** A second more for each join while the file is that old. The systemd unit of an instance has a state directory.
