# What the runs made needless

Four mechanisms were suspected. Two are gone.

## Spreading: removed (6d134f6)

When the hub read more than half a page for each commit, it left the work without a hot leaf at its origins ([117](117-one-rule-for-placement.md)). It was tried on and off:

| three or four instances; one run each | I/Os with it | without |
|---|---|---|
| `wide.sql` in the real proportions ([232](232-wide-rows-and-random-keys.md)), three phases | 2.26; 2.24; 2.43 | 2.28; 2.22; 2.42 |
| 2 million rows updated at random, 96 MiB | 1.06; 1.03; 1.08 | 1.02; 1.01; 1.07 |
| six B-trees that fit a cache singly, for six updates | 8.8; 9.9; 10.0 | 8.6; 10.1; 10.0 |
| the same, when they are flushed instead | | 12.3; 5.7; **4.1** |

It hardly came on any more, since a large tree is flushed first. Where it did, in `wide.sql` behind 32 MiB, the origins fetched pages and the hub still ran everything, and the
rate fell to two thirds. Its last use was for several trees that are too large only together. Now the busiest of those is flushed, while one of its look-ups in four could be a miss.

bd4fd95 does better than either on those six trees, with 1.6 I/Os, because they fit its three caches together and it kept their work at the origins. That went with the one rule for placement, not with this.

`always_spread` stays, with the counts of hot leaves that it needs. The fault tests use it to make pages move.

## Coalescing checkpoint writes: removed (8ba66d5)

One member gathered each dense section of dirty pages from their owners ([46](46-checkpoints.md)). That halved a round when every instance wrote everywhere. Now the hub owns all dirty pages of a
busy tree: in `wide.sql` it wrote 0.15 to 0.24 pages a transfer, and each other member under 0.03. The six B-trees above were run with it and without. With it went 207 lines, a
channel, two rules on which recovery rested, and the only case in which a page was written by another than its owner.

Its exchange of tallies was also how a standby knew that all members had begun a round. That is now a stage of its own.

## Kept

- **The tree builder** is 75 lines. It fills spilled before-images, and tables and indexes that are loaded and fit the cache well.
- **Rewriting a table** serves a change of all its rows, for which a patch would leave the old ones behind, and a delete of all rows on full disks.

```sh
scripts/tables.py several OLD NEW --cache 128MiB --clients 32 --seconds 12
```
