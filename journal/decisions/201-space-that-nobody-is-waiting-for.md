# Work that can wait stops before the space that a write needs

**Problem.** 13 of 20,100 seeds ran out of space with no fault of that kind. Listing the files at the refusal showed one shape: eight instances, three disks of 64 MiB,
extents of 1 MiB. The logs took 120 MiB and the headroom 24, which left 24 mirrored extents, and 19 to 27 of them were runs with under 3 MiB of rows in all.
The rule of [183](183-a-sweep-with-runs.md) compared their padding with the free space, but that counted a disk that was just being added or removed.

`padding_never_fills_a_small_group` forces that shape, with an operator changing disks. Each line adds to those above it.

| | seeds that failed |
|---|---|
| Padding is at most a sixteenth of the group, retrievals heed that too, and sweeps come sooner (013fe5e) | 4 of 120 |
| No headroom is kept for the logs, small runs are merged early, and a draft's flush fills its extents (00e8079) | 5 of 240 |
| Flushes, retrievals and compactions must leave a *slack* beyond the headroom (0cb866d) | **0 of 240** |

**The wrong guess** was that flushes were the trouble. Once they were bounded, the files were the outputs of compactions: several members merged at once, rivals among them, each entitled to
the whole headroom, while their inputs waited to be deleted. No rule that a member applies to a measurement can bound what eight do together.

So the control node decides, where extents are handed out. `Purpose::Tidying` must leave the headroom and an eighth of the group, or 1 GiB, more. Whatever the members
believe, work that nobody waits for cannot take that slack. But compacting is also what frees space. So when the control node says that the disks are *tight*, one
compaction at a time, on one member, may use everything, and keeps its turn until its inputs are gone.

**What is guaranteed,** and what is not. A write is refused only when rows, the runs of large statements, what tidying took outside the slack, and one compaction together leave just the headroom. A patch
still takes a whole extent until it is merged. Packing small runs into shared files would cure that too. It changes how runs are freed, pinned, moved and copied, for a gain only on groups of a few hundred extents, and was not tried.

**The cost.** Flushes stop up to 1.5 GiB sooner, and the trees grow as B-trees from there.

```sh
CONCLAVE_SEEDS=$(seq -s, 1 3 720) cargo test --profile sweep -p conclave-instance --test simulation padding_never
```
