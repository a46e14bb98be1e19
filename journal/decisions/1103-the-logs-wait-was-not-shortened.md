# 1103. The log's wait was not shortened

## The problem

On separate machines the log is a single call's largest wait, at "two to five round trips" ([the table](../checks/where-the-time-goes.md)). The guess was that a commit waits for the write in flight, and the writer behind the hub's work.

**The first guess was wrong.** A log already has up to twelve writes in flight, and under load begins one after each third of a write's time. Its tasks and the replies already go before all others.

**The count was against an idle round trip.** In the same runs the way to the hub and back, which seven payments in eight take once, was 4.4 ms at 40,000 a second and 5.3 at 100,000. The log took 1.1 to 1.3 times that, and then 1.5 times.

## Measured

Four instances and six disks had a network namespace each, on 8 cores of a busy machine, with links of 300 MB/s. A round trip took 3.0 ms with the relay. Each figure is one run of 6 to 8 s, with flows that share a link fairly.

| | the log's wait, ms | in round trips | writes a second |
|---|---|---|---|
| 5,000 single calls a second | 4.0 | 1.3 | 720 |
| 30,000 | 4.0; 4.2 | 1.4 | 780 |
| 70,000 in pipelines | 5.3 | 1.8 | 660 |
| the hub saturated, singly; in pipelines | 5.3; 5.2 | 1.8 | 690 |

So a saturated hub adds 1.2 ms. Of the 2.2 ms above a round trip, 0.7 is the wait for the next write to begin. By arithmetic, 0.4 is five copies on the link, and the rest is packing, the disk server and waits for a thread.

## What was tried

**Background writes in paced pieces** ([the patch](../patches/background-writes-in-paced-pieces.patch), against 761aca5f). Where a link has one queue, as a tunnel has, commits wait behind a checkpoint's batch. So all of a member's background
writes left in pieces of 64 KiB, at twice their recent mean rate and at least 64 MiB/s. With one queue for each link, in turn, for 10 s each:

| the log's wait; p99, in ms | without | with |
|---|---|---|
| 30,000 single calls | 5.8, 5.7, 5.5; 38, 28, 28 | 4.9, 6.2, 6.5; 22, 54, 227 |
| 70,000 in pipelines | 5.6, 6.9, 7.2; 36, 51, 57 | 5.8, 7.6, 5.7; 41, 70, 45 |

The machine's load was 50 to 80, and like runs differ by more than the two columns. **No gain is shown, so it was not merged.** Its delays might also pass for those of a slow disk. One queue does seem to cost 1.5 ms against fair links, so it may be worth a trial on separate machines.

**Not built:** twice as many writes would save about 0.5 ms of a payment's 11, by arithmetic. Each costs the hub ten system calls and half a block on five disks, and commits would queue longer at a device that is short of writes.

## What stands in the way

The round trip itself, which on those machines grows with the bytes that the hub sends. Fewer bytes are the remedy for both of a payment's waits.
