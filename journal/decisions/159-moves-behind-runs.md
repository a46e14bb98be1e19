# Moves that queued behind runs

Of 116 more seeds of the simulation with backups and runs, one (49) did not finish removing a disk in 90 s. The first guess was that the rebalancing chased new
runs for ever; but new extents only go where they may stay. The log showed three moves in 10 s, each waiting a second three times over: for the control node's lock on
changes, in a fair queue with all the flushes and compactions that were making and deleting files. Emptying a dead disk restores a second copy, so it should not be the one to wait.

Members' changes now queue before that lock, and a move is behind two of them at most. With 40 callers making and deleting files on disks of 8 ms,
removing a disk took 161 and 185 simulated seconds before, and 17 and 17 after. Seed 49 itself could not be replayed, as other changes had moved its course.

**Left.** A file is zeroed under that lock, so runs are made one at a time in the whole cluster.

```sh
cargo test -p conclave-storage --test simulated a_move_does_not_queue
```
