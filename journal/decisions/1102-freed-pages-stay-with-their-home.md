# 1102. Freed pages stay with their home

## The problem

On separate machines, payments waited for `space` for 2 s when several homes had their first flushes ([entry 570](570-homes-on-a-real-network.md)). **The cause is known only by reading.**

Before any flush, one visit of the space page gives up to 2,048 fresh pages. Afterwards there are trunks of freed ones, and those come first. A visit then gives 256, must fetch the trunk while it has the page, and queues behind every home's merges, each of which needs that page too.
At 13 ms for a move that is under 10,000 pages a second for the whole cluster, where 700,000 payments use 35,000. And the pages are in another instance's cache.

## The options

| option | against |
|---|---|
| Several trunks in a visit | They are a linked list, so the space page would be held for a move of each. |
| Fresh pages when in a hurry | The file would grow for ever. |
| **Chosen: a merge lists its page in a trunk of its own instance's ledger** | An instance may keep up to 112 MiB of free pages from the others, where it kept 64. |

Ledgers have always listed trunks, so no format changes, and 0.5.0 adopts them. Only an instance whose pool is in demand does this, up to four times that demand, and a lone hub never does.

| four simulated instances that fill and empty leaves, for 3 s (`tree/tests/homes.rs`) | before | after |
|---|---|---|
| merges | 2,767 | 2,756 |
| trunks taken from the space page | 164 | 0 |

No split waited in either, at that rate. **Whether the wait of 2 s is gone can only be seen on separate machines.**

## A lost spare

The demand was at first the pool's target, which falls to its least for 2.5 to 5 s when one spare is lost from the cache. In seed 1 an instance kept nothing for 3.5 s, and then took back from the space page what it had freed: 55 visits in all.
Kept pages need not be cached, so the demand is now what was lately spent, whatever was lost.
