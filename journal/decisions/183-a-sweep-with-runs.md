# What 9,000 seeds found once there were runs

The sweep was of 01ebc5b. No answer was wrong, but three things were too large or too slow. Any change moves a seed's course but keeps its
shape, so that a seed passes now is some evidence and no proof. The sweep was not repeated for this entry.

**No space, in 1 seed of 250** (201027, 201415, 201829). Neither the headroom nor late deletes were the cause: 201829 had published 89 flushes of a few
kilobytes and no compaction, and each run takes a whole extent, there of 1 MiB, on two disks. Flushing is meant to save space and memory, and
it filled the disks with padding. Now a flush stops before its next slice if what the runs' files hold beyond the listed rows is, in both copies, more than
half of what is free above the headroom. The tree stays a B-tree meanwhile. The other half is for compactions, which need as much again for a moment.
A compaction that has lost to a rival also deletes its outputs at once, as nobody can be reading them.

Two weaker rules came first. Counting only listed runs left 1 of the 9 seeds failing, since replaced runs stay for a second. Counting all files, but asking only once for each flush
that was due, left 2, since rivals and further slices were not asked. Asking the control node before every flush is a needless round trip far from the limit, so there the last measurement does.
The cost: runs that a long backup keeps count as waste too, so on nearly full disks it can pause flushing.
Refusing small files at the control node would be exact, but the last slice of any large flush is small too. Packing small runs into shared files is the full cure, and was not tried.

**A rebalancing that took over 90 s, in 1 of 1,000** (201334, 201466). They made 49 and 66 moves in two minutes, of which only 4 each were given up: it was the
queue of [159](159-moves-behind-runs.md), where a move was still behind two changes. It is now behind one. Reading the code showed another wait without a bound: the last step
waited for an instant at which no file at all was in quarantine. It now waits only for those that were when the last stray had gone.

**A report that seemed to hang** (203778). Four stacks, taken 6 s apart, all showed it at work: it followed an index, and waited for the disk
for one row after another, with a cache of 64 KiB that kept nothing of what had been read ahead. The index had too few leaves to make it a long reader, and only a
snapshot reads such rows together. A look-up that has to wait for a run now counts like a leaf that was scanned. One that finds its block in the cache does not,
so that short statements do not begin to open snapshots.

The stacks came from the deterministic replay: run it under `gdb` with `prlimit --fsize` set to the offset of a line of its log, and it stops at that line.

```sh
cargo test -p conclave-compaction --test layered -- tiny_runs a_reader_that_waits
cargo test -p conclave-storage --test simulated a_move_does_not_queue
```

## The sweep repeated: 87 of 20,100 fail

`every_promise_is_kept`, seeds 300000..320100, at about 38b7b25. No answer was wrong and nothing was lost.

| seeds | symptom | cause |
|---|---|---|
| 38 | setting up, or a large insert, does not end | In the four that were traced, no snapshot ever opened: its patience was capped by `turn_limit`, there 20 ms. Since 5503eaf 36 of them pass, and two (310008, 315035) fail as the next do. |
| 33 | a statement hangs (303286, 302882, 319959) | **Open.** In those three, snapshots are given up for lack of memory hundreds of times. A draft then runs again, up to 256 times, holding its table. From its fourth run its snapshot covers every tree, which can only make that worse. |
| 13 | no space, or 53100 (310579, 313951) | **Open.** The rule above made it rarer, and is no guarantee. |
| 3 | `check` finds a run with one damaged copy (301992, 312606, 317068) | **Open.** The simulator had damaged the disks, and the other copy is sound. Why the repair before it missed these is not known. |

```sh
make simulate SEEDS=300000..320100
```
