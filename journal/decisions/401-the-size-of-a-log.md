# The size of a log

## The problem

In a closed loop 0.2.0 settled 6% less than 0.1.0, and its longest wait rose from 57 to 463 ms. The suspects were the default log, fillers, marks, and two rounds of page writes.

## The test

8 instances, 24 disks, a million accounts, 7 s, in turn on one 32-core machine. Its host was busy in all but the last run of the first two rows, so trust the waits more than the rates.

| | longest wait, ms | thousands a second |
|---|---|---|
| d75fb0cf, default sizes: logs of 192 MiB | 918, 643, 471 | 79, 130, 136 |
| the same program, `--redo 1280MiB` | 56, 65, 43 | 135, 120, 156 |
| the new defaults, with 402 and 403 | 72, 58, 67 | 108, 144, 136 |

**It was the log's size.** Each vote disk holds all eight logs, so three eighths of 4 GiB left 192 MiB for the one that is used. Presumably the ring filled before its checkpoint ended; that was not traced.

## The choice

Disks are sparse files, so the default is now 4 GiB for each instance, and a log is at most 1,280 MiB: a quarter more than checkpoints let it keep.
A larger ring only makes the first lap longer, in which every block is written twice. Rings that grow were not built: a block's place is its number modulo the size, in every reader and sealer.

A checkpoint that is late may now have 16 batches in flight, not 4, since neighbouring pages share one pair of disks. One that is on time writes 82 pages at once, not 32. Neither was measured by itself.

A recovery no longer reads living logs, so the target of 1 GiB is now for each log, and 3 GiB for all. With eight busy homes, rounds are 2.6 times as rare.

## What is written

At 110,000 payments a second on ten million accounts, the device took 2.9 KB for each during a first lap with one checkpoint. By arithmetic, five logs are 1.0 of that and their fillers 1.0.

At e93c4b57, 64 pipelines were offered 300,000 and 450,000 a second for 42 s, once each. Both settled about 290,000, and **fell behind**. Through eleven checkpoints of 7 to 9 s, no two seconds averaged under 219,000.
The device took about 3.0 KB for each payment in the first lap, and 2.2 after it, at the same rate. So it was not the limit. It would be at about 470,000 and 630,000 a second: **a million does not fit 1.4 GB/s.**
The next savings would be splits' images, and a doublewrite of only the sectors that change.

Fillers stay. Zeros must not deny a block, since damage gives zeros too. A filler in every sixteenth place would need padded frames, and scattered writes into holes. Filling at `format` would write 6 GB for each instance.
