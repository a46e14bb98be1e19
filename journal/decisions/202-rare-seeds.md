# A repair that missed a run, admissions that flapped, and losses by chance

**A run with one damaged copy after a repair** (301992, 312606, 317068; the second was traced). A compaction took 9.8 s. It wrote a run, the disk was damaged, the repair listed the runs, and only then was
the new one published. A repair now also mends the files that nothing lists yet (013fe5e). That is safe while they are written, as a block only ever has one content.

**33 epochs in a second.** One member is cut from two mirrors, which restart. The others see that a cold start is needed and resign. The cut member takes a second to miss those disks, and
until then admitted them again every 17 ms. A judge now admits a newcomer only once every disk that the newcomer reaches has answered the judge *since it came* (9732afb). A newcomer brings the
next poll forward, so that costs one round trip. Backing off after a resignation would have made the flapping slower, and every honest rejoin too.

**Whose losses?** With a fifth of all packets lost, two tests of `slow::` failed by chance: one that nobody is evicted when all suffer, and one that a single sufferer is out in 3 s. At ten heartbeats
a second, a node can go 1.3 s without two links that have lost one. No threshold helps both tests, so nodes now take more samples when it matters (8526e27).

| a node beats faster when | evicted though all suffer | not out in 3 s |
|---|---|---|
| never | 6 of 429 | 6 of 250 |
| a peer reports more losses | 0 of 1,450 | 3 of 250 |
| it sees a loss | 4 of 724 | 0 of 254 |
| **either** | **0 of 1,095** | **0 of 254** |

The rows use different seeds, mostly of two and three nodes. It remains a matter of chance, only a smaller one.

**Not reproduced.** Seeds 159, 194, 284 and 359 of the instance's `lasting::whatever_else…` passed at cc5c818, as did all from 24 to 500.

**Every fault at every step.** The test of runs drew steps and faults at random, gave up on a step after two seconds, and aimed at no retrieval. `every_fault_strikes_at_every_step` deals the 180 pairs of 15 steps and
12 faults to 45 seeds, and fails if a step is not reached. Its backlog has to be flushed by hand, as the server rightly takes it for a queue. The two races of [177](177-retrieving-a-backlog.md) now have
a directed test each, which catches the planted return of the mistake (`PatchDropsTombstones`, `RetrievalTrimsAnyTombstone`).

```sh
CONCLAVE_SEEDS=$(seq -s, 9 21 20000) cargo test -p conclave-cluster --test simulated slow::when_all
cargo test -p conclave-instance --test simulation every_fault_strikes
```
