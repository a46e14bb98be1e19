# Admission at the pace of flushes

**Problem.** [0.4.1 still collapsed](../checks/figures-of-0.4.1.md) under overload, after [540](540-the-collapse.md) had let flushes go first in a full cache.

It repeats within 40 s at a sixteenth, on 3 instances that share seven cores with much other work. Evictions for slowness were off, and `redo_target` was 64 MiB.

```sh
conclave up --cache 64MiB
conclave bench --accounts 625000 --history 3000000 --connections 3000 --pipeline 4 --duration 120s
```

That fell in three runs of three. With 1,500 plain connections it fell in one of two.

## The trace

| | healthy | collapsed |
|---|---|---|
| leaves of the entries, and of the transfers | 3,500; 2,100 | 9,500; 5,500 |
| all leaves, of 16,000 frames | 10,500 | 20,000 |
| a flush of the entries | 4 s | 20 to 35 s |

**A flush gave way after every eight leaves,** and its pace made up for no turn that came late. So it slowed just as the hub filled up: it took 10 s before the cache had overflowed.
A flush lasts in proportion to the leaves, and the leaves grow for as long as it lasts. From 70% of the cache the tree counted as oversized, and got a *fixed* 48 MiB a second.
Then it missed the cache, in waves of 64 leaves. Only commits of over 16 KiB were ever slowed. So the trigger that [452](452-the-collapse-that-did-not-return.md) looked for is any span in which the hub's threads have a queue.

## Options

| option | verdict |
|---|---|
| Have small commits wait too, between their reads and their commit | Not built. They would conflict more, and hold their locks. |
| Shut the queue for a part of each 10 ms | Not built. Calls that miss give up their seats, so a whole queue passes in a moment. |
| Bound the calls that are under way | Not built. Those that wait for a dead instance would take every place. |
| Go by the bytes that are not yet flushed | Not built. The cache holds leaves, which stay when their rows have gone. |
| **A turn of paced work lasts as long as it was waited for,** up to 4 ms. An oversized tree goes no slower than another, and a wave has 256 leaves | Chosen. |
| **A door on the hub's queue.** While a flush runs, the trees may grow as fast as it goes, plus the room that is left over 2 s | Chosen. It holds whatever slows the flush. |

The door lets in at least a quarter of what is flushed, and 2,000 commits a second. It opens if no flush runs, as on tight disks, or if one has stood still for 10 s.
Transactions that have begun never wait at it. At first [neither did interactive ones](../bugs/open-transactions-passed-the-door.md). Large commits wait for the flushes by themselves, and are not counted against payments.

## Figures

Three clusters side by side on the same cores, once, with the command above:

| | before | longer turns alone | with the door |
|---|---|---|---|
| payments a second | 8,900, and 5,000 at the end | 15,800 | 15,600 |
| pages read a second in the last minute | 2,100 to 2,700 | 14, rising to 290 | 11 to 17, as when healthy |
| longest wait, s | 6.4 | 3.4 | 2.8 |

**Wrong guess:** that the door would do most. Here the turns did. The door alone shows in `compaction/tests/crowding.rs`, where only about 2,000 rows a second can be flushed and 4,000 are offered.
With it 5 of 100 payments read a page, and 0 to 3 afterwards. Without it 41 do, and 63 after the overload has ended.

**A first version** aimed at 78% of the cache, with waves of 64. It kept 14,000 to 22,000 a second beside the old program's 5,000 to 10,000, but read 1,000 pages a second all the time. Now it aims at 74%.

Ten minutes with 60,000 a second offered, side by side: the old program fell from 18,000 to 7,000 within a minute, and stayed there. The new one began at 16,000, kept 12,700 to 18,100 in every 45 s, and read no page. Both books verified.

Ten minutes more, with the new program twice. The second cluster had 600 plain connections, which never overload it, and shows what the machine gave meanwhile. Both books verified.

| minute | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | p99 at 6,000 a second, 30 s before and after |
|---|---|---|---|---|---|---|---|---|---|---|
| thousands a second, with 45 offered | 25 | 27 | 21 | 25 | 16 | 15 | 10 | 16 | 17 | 139 and 145 ms |
| the second cluster | 14 | 14 | 13 | 12 | 10 | 11 | 9 | 10 | 10 | 75 and 112 ms |

Once each, side by side. *Even*, as in 540: 7,400 a second before and 6,900 now, with the door binding in 5 of 327 ticks. Tenants in 3,000 pipelines, with caches of 128 MiB: 31,500 and a longest wait of 17.7 s before,
and 34,800 and 2.5 s now. Both gathered their homes twice.

**Not run:** the full size, at 200,000 a second; separate machines. A tree whose runs lie 24 deep is still not flushed, and nothing holds payments back for merges.
