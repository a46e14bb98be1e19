# The tail on a history: holes, and the pace of merges

**Problem.** At 180,000 a second, half of all quarter-seconds have a p99 near 14 ms, and the run as a whole misses 25. `scripts/tail.py` sorts them, and shows what went on in the worst.
On a quiet host those had up to ten times the discards, and a small write took four times as long. A new file's extents are zeroed, which punches holes. A run of 64 MiB does that to 128 at once.

| one file on ext4, on a busy machine | ms to zero 8 MiB | µs for a durable write of 128 KiB there: the best tenth |
|---|---|---|
| a hole | 2 to 4 | 260 to 470 |
| `FALLOC_FL_ZERO_RANGE`, which discards too | 3 to 6 | 470 to 580 |
| not zeroed | | 180 to 400 |

**Chosen.** Flushed and merged runs of two extents or more are written over what was there. Moves take anything but zeros and sound blocks for damage, so the writer pads its last extent with sound ones.
Zeros would not do: a resync never puts them in the place of junk. The writer asks for this by a size that is no whole number of extents. An earlier release never asks so, and if it is asked, zeroes everything.

Merges also go at five eighths of their pace, and hurry from 10 layers on, not 9.

**The two were timed only together.** 32 cores, 8 instances, 24 disks, in turn, with the books verified:

```sh
scripts/tail.py '--history 20000000' '--rate 180000 --duration 48s --steps run,verify'
```

| | before | after |
|---|---|---|
| p99, ms | 198; 24; 43 | 149; 92; 21 |
| seconds that the processors waited for the host | 6; 1; 2 | 21; 1; 4 |
| in the quarters from the 80th to the 95th percentile: discards a second | 63; 59; 97 | 5; 5; 6 |
| there, the longest small write, ms | 10; 8; 14 | 7; 6; 4 |
| there, p99 | 76; 24; 35 | 74; 27; 25 |

**The device stalls less, but no gain in p99 is shown.** 200,000 a second were not tried.

What is left:

- With 3,000 connections, a mean of over 16 ms makes the bench queue. So one stall of 0.2 s decides the p99 of a short run. Two runs after the change had one within their first ten seconds, and one before it had 0.1 s there.
  They came with discards. The guess is the data file's growth, by up to 256 MiB at once, which ends once the trees have their leaves.
- In the best run, the worst quarters had a p99 of 33 ms with the usual median, waits and device. A few payments wait for something else.
- A payment still writes 3 KB. By arithmetic, that is 1.0 for five logs, 0.8 for checkpoints and 1.2 for runs. Merging at a ratio of 1 would save 0.3 for more layers, and was not tried.

**Wrong guess:** that the disks' files wait for each other, as their inodes share a block, which durable writes write too. Fifteen writers took 0.7 ms with the inodes together or apart.
