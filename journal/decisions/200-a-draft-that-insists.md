# A draft insists on its snapshot

**Problem.** 33 of 20,100 seeds hung ([183](183-a-sweep-with-runs.md)). All seven that were replayed had 4 KiB for before-images. A large statement lost its snapshot, ran
again with its table held, and lost it again, up to 256 times, while payments waited. With 128 MiB the same needs only writers that outrun the spills.

There were two ways to lose it. Writers filled the second half of the memory while the first was being spilled. And the list of spilled blocks was counted against the same
memory, so a snapshot ended after a fixed number of spills however slow the writers were. The oldest snapshot went, whether or not the rows were of its trees.

| option | why not |
|---|---|
| A floor under `snapshot_memory` | It hides the case from the simulator, and moves it to a higher rate. |
| Commits wait for a spill, for any snapshot | Then any report can slow payments. |
| Charge a draft's before-images to the transactions' memory | It fails a little later, and with another error. |
| Only fail sooner | Writers get their turn, but an index can never be built under load. |

**Chosen** (ec6ebcc). A draft's first run is an ordinary reader, and costs payments nothing. From its second run on, its snapshot *insists*. When memory is short, the other snapshots
go first, and then the commits that it covers wait for the spill (`Obstacle::Spill`). So writers slow down to the pace of the disks, and no rate of theirs can end the run. It is given
up only if no more may be spilled, or a commit has waited a second. Snapshots that insist are opened apart from the others, or a report's trees would be covered too.

The list of blocks is now bounded by the limit on spilled bytes instead, in which each block counts in full.

What can still end a run is a death, a change of schema, or another's patch. After eight runs that were lost with the same tables held, the statement gets 40001.
Runs that end only to hold one more table do not count, since a migration may take fifty.

150 seeds with 4 KiB, at least four instances and frequent changes of schema then passed. The rate of failures in that shape before the change was not measured.

```sh
cargo test -p conclave-transaction --test simulation snapshots::
```
