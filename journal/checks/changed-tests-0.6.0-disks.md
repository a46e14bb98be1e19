# Tests of disks that were changed for 0.6.0

| test | change | why it is as strict |
|---|---|---|
| `two_hosts_are_never_well_until_small_disks_take_votes_elsewhere` | `init` now refuses its layout, so the test writes that `cluster.toml` and formats at level 5. | It keeps every later step and check. It adds the refusals, and finalizes once one vote has moved. |
| the audit's clusters of two failure groups | The testbed formats them through the library, since the command refuses. | They get the same format, at the same level. |
| `known_issue_a_resync_tells_two_databases_of_earlier_releases_apart` | It is now an ordinary test in `naming.rs`. Its database is nameless, and is finalized before the fault. | The stranger, the resync and the checks are the same. Before, a named database with a stranger of the same name stood in for two nameless ones. |
| `known_issue_a_move_outlasts_a_disk_that_misreads_for_minutes`, `known_issue_a_move_waits_for_zeros_beside_a_mirror_that_has_dropped_every_write`, `known_issue_a_resync_spares_misread_zeros_although_their_mirror_pauses` | Both copies fail in them, which is now in the fault model. They are renamed to end in `an_error`. | The faults, timing and seeds are the same. They were expected to panic at a lost block; now they demand that it gives the right error, and never other contents. |
| the oracle of the pages' workload | It accepts a new version with the same body, if a test allows that. | Only the tests of the naming do. |

## An independent reading

| test | verdict |
|---|---|
| two hosts | Stricter. Every earlier step stays. |
| the audit's clusters of two failure groups | As strict. They are at level 6, which a user's cluster of two hosts cannot reach; the test above has level 5. |
| the resync beside a stranger | As strict, and it also asserts that nothing is renamed at level 5. The sibling with two names keeps its steps. |
| the three with two bad copies | Stricter: any panic with the right words passed before, and now only the right error does. The cases within the fault model still demand every block. |
| the oracle | As strict for all other tests. In those of the naming it steps back only over a version with the same body. |
