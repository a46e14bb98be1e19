# A crowd must dissolve by itself

**The problem.** Three ledgers that draw from a sequence under a busy row settled [3,300 to 6,000 a second](911-what-leaves-the-fast-path.md) with 1,000 single connections on an idle 32-core machine.
**That lasting collapse was not reproduced** on the 8 cores at hand, even with 32 threads, 3,000 connections or all rows held for 100 ms. There it ends after about a second.
The causes below come from the metrics of that second, from the code and from the simulator. That they are all the causes on 32 cores is not shown.

## Causes

| cause | change |
|---|---|
| A worker that waits gives up its permit, so one held row lets every call begin. Once woken they all ran at once. Six losses for a draw make a call's locks real, and the next ones wait again. | In a crowd, a woken worker needs a permit again. The woken go first, but after eight it is the queue's turn. |
| The width fell by one for 2,048 calls. From 27 to 4 that is 14 s at 3,300 a second. | It is halved once 512 runs are lost, if that is more than one for each call. |
| The rest of a waiting worker's group is taken again, and was counted as calls each time. That hid the conflicts from the width. | Each is counted once. |
| Whoever draws first masters a sequence, usually an origin. For up to 250 ms the home then asked for each value, with a busy row in hand. | It moves once its home has asked 50 times, and for half of all. |

No answer rests on any of these, and draws are made as before.

## Step by step

In the simulator, 200 clients wait for four rows, which are released every 50 ms. Runs lost for each call, once it has settled:

| | |
|---|---|
| the final code, but woken workers need no permit | 4.4 |
| permits while the last review found many conflicts | 2.2. Each calm review let the next crowd loose |
| also while over 32 wait, and the width is narrowed | 1.2. The width stayed at about 13 |
| also counting each call once, and keeping groups small after a wait | **0.3 to 0.8** |

**Wrong guess:** that calls which the hub declines for `lock_wait` run at their origin and keep the crowd alive. They are sent to the hub again, and queue there.

**Not chosen:** a permit after every wait. Work that waits for disks and has no conflicts would pay for it. Handing each member a block of values would break the order of draws.

## Measured

*banks*, 1,000 single connections, 8 instances of 32 threads on 8 cores of a busy machine, without LTO. These are the **first two seconds** after the load, old and new in turn, with the books verified. The changes were not timed apart.

| thousands a second (p99 in ms) | before | after |
|---|---|---|
| `outbox` | 33 (387); 49 (236); 48 (206) | 48 (152); 55 (135); 56 (118) |
| `audited` | 24 (334); 26 (389); 28 (279) | 31 (262); 32 (315); 30 (254) |
| `limits` | 59 (83); 47 (183); 56 (112) | 58 (47); 58 (56); 52 (93) |

With 3 instances of 16 threads, the bench's own ledger settled 94, 101 and 106 singly before, and 102, 104 and 102 after. In pipelines it was 244, 256 and 276, and then 264, 283 and 336. Batches were 97 and 93, once.

## What stands in the way

- **The first half second.** An instance that has just had the tables to itself, as the bench's loader has, keeps its clients' payments until the hub's next verdict. Those take real locks, and hold busy rows while pages move.
- **The cost of a payment.** `audited` and `journal` take the hub 100 to 125 µs, and settle 29,000 to 47,000 on these 8 cores. The profile of `audited` is flat: waits for latches have 8%, and no other function over 5%.

**The early move of a sequence was taken back** by 105251bf, on a wrong guess. Serial keys had a gap with no fault in 8 of 24 seeds, but they still did without it.
The cause was a transaction that drew, stopped at a hot leaf, and drew anew at the home. The move's code is in 964033a5, and may return with a run of the whole suite.
