# Tests of disks that were changed for 0.6.0

| test | change | why it is as strict |
|---|---|---|
| `two_hosts_are_never_well_until_small_disks_take_votes_elsewhere` | `init` now refuses its layout, so the test writes that `cluster.toml` and formats at level 5. | It keeps every later step and check. It adds the refusals, and finalizes once one vote has moved. |
| the audit's clusters of two failure groups | The testbed formats them through the library, since the command refuses. | They get the same format, at the same level. |
