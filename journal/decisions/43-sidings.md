# Writing round a slow disk

**Problem.** On real machines, at 40,000 transfers a second, p99 was 35 to 57 ms on a day when the machines were
noisy. Timers showed where: a forwarded transfer took 28 to 33 ms at p99, and 24 to 31 of them were the wait for redo.
Several of the 24 disk machines were losing a third of their processor time to other tenants. A write waits for all
three of its copies, commits are acknowledged in order, and a ring visits every disk in turn. So the slowest disk set
everyone's tail.

## Two wrong guesses first (89f622d)

The hub's link carried two kinds of burst, and redo is known to wait 9 ms behind one: a megabyte of fillers, three times
over, ten times a second; and a checkpoint's batches of 2 MiB. Fillers now travel as one block and a count, which halved
the time that they take, and a checkpoint that is on time writes 32 pages at a go. **Neither showed in p99,** which went
from 44 to 57 ms between two runs. They were kept because they halve the bytes that a young log sends, at little cost.

## Options

1. **Acknowledge two copies of three.** That gives up [the reason for the third](42-a-third-copy-of-the-logs.md).
2. **Take slow disks offline sooner.** The stalls are 10 to 50 ms, and each would cost an epoch and a resync.
3. **Write every block twice,** and take the quicker. It doubles the redo traffic even when nothing is slow.
4. *Chosen* (99f0457). **Write it a second time only when the first is late,** to a *siding*: a short file, also with three
   copies, on whichever other disks. A block names its log and its number, so it is right wherever it is found. Readers
   and sealing look in the sidings only for what the ring lacks.

The only new rule for safety is that a siding's place is reused once its last block is in the ring, and no older write
to it can still land. A siding holds 32 MiB, so at this rate it also covers the 2 s before a paused disk is given up.

## When is a write late?

The machines changed more from minute to minute than any policy did, so one run switched policy every 0.7 s. The wait for
redo at p99, in ms, in successive 40 s of two runs of *customers* at 40,000 a second (the books were not checked):

| policy | first run | second run |
|---|---|---|
| no sidings | 55, 33 | 29, 29, 26 |
| late after 1.5 times the median | 29, 23 | 19, 16, 20 |
| late after 0.9 times the median | 28, 21 | 19, 18, 26 |
| 1.5, longer after each vain detour, shorter after each gain | 61, 38 | |
| *chosen:* 1.5, longer after each vain detour, shorter with time | | 20, 25, 19 |

The fixed rule is a little better here, but it would double the redo writes of disks that share one saturated device,
where a detour cannot help. **The first way of backing off failed:** a bulk load made every detour vain, patience rose to
its limit, and then no detour was tried that could have brought it down again.

## Writes in flight

A write begins every millisecond, and only four could be in flight, so a log whose disks took longer than 4 ms made commits wait
for a turn as well. The same kind of run, on other machines, in three successive 30 s:

| policy | p99, ms |
|---|---|
| four in flight | 57, 17, 21 |
| *chosen:* twelve | 29, 16, 19 |
| twelve, and no backing off | 62, 17, 28 |
| twelve, and every block written twice (option 3) | 65, 14, 27 |

In the first of those periods the hub was also recovering from a cold start, and more writing only made things worse.

## What is left

The clients' p99 was still about 30 ms in most seconds of the second run, which mixed these policies; the instances too
lost up to half of their time to other tenants, and a round trip took 2 to 4 ms. The stalls of 200 ms in
[journal 64](64-real-machines.md) are now explained: the counters show retransmission timeouts on the *clients'* connections,
186 in one second, in which one packet is in flight at a time. A server can do nothing about those.
