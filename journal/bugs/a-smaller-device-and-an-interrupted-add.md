# A smaller device, and an interrupted `instances add`

**Found by** an independent test of changes of a cluster's shape.

**A disk that was swapped for a smaller device** failed and returned without end, and nothing said why. The record took over its capacity, although extents lay beyond that.
It now stays offline, and `status` names both sizes. A device that is smaller, and would have had room, now needs `disks replace`. Test: `a_smaller_device_is_kept_out_until_one_as_large_takes_its_place`.

**An interrupted `instances add`** left a ring that `instances remove` would not free, since neither `cluster.toml` nor the record knew the instance. It now looks in the catalog too. Test: `the_log_of_an_interrupted_add_can_be_freed`.
