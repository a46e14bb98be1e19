# Changed tests of 0.6.0: replicas of before-images

An independent review has read both.

| test | why it failed | change |
|---|---|---|
| Two in `transaction/tests/simulation/snapshots.rs` | They count spills and give-ups across the cluster, and replicas have their own. | Their rig turns replicas off. They assert just what they did, and `replicas.rs` has spills in replicas. |
| `a_check_outlives_an_instance_and_compares_no_sums_of_two_snapshots` | The snapshot now outlasts most victims, so `CheckMixesSnapshots` had no second snapshot to mix. | The same runs stay. Others kill the snapshot's opener, and those must lose it and catch the bug. |

**The check's test is as strict.** Its old runs keep their seeds and both assertions, and the lost snapshot and the planted bug are required of the new ones.

**The snapshots' tests assert what they did, but no longer of the settings that ship.** The rig is that of all five, not of two. So nothing shows that a replica's spills are merged and reclaimed,
or that a replica without room stops no writer: `replicas.rs` only reaches a spill. Those tests are still to be written.
