# Changed tests of 0.6.0: replicas of before-images

Neither has had a second reader.

| test | why it failed | change |
|---|---|---|
| Two in `transaction/tests/simulation/snapshots.rs` | They count spills and give-ups across the cluster, and replicas have their own. | Their rig turns replicas off. They assert just what they did, and `replicas.rs` has spills in replicas. |
| `a_check_outlives_an_instance_and_compares_no_sums_of_two_snapshots` | The snapshot now outlasts most victims, so `CheckMixesSnapshots` had no second snapshot to mix. | The same runs stay. Others kill the snapshot's opener, and those must lose it and catch the bug. |
