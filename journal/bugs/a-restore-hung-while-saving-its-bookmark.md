# A restore hung while it saved its bookmark

One simulated history of `any_instances_may_die_while_trees_move` resumed a restore while a disk was resyncing, and it never ended.

`Restore::write_runs` awaited the bookmark's write between two items of a buffered stream, so the runs' writes under way were not polled meanwhile. If the bookmark's write
waits for a lock or a permit that one of those has, neither goes on. The two now run side by side, and that history ends.

The cause is from reading: which lock it was has not been traced, and no test forces it.
