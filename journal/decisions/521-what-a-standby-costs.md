# What a standby and an archive cost

**The goal.** At 200,000 payments a second, which are a million rows, the standby is under 1 s behind, the archive under 2 s, and the payments lose under 10%.
**That rate has not been run.** These figures are from `scripts/stream.py` on 32 cores with a load average of 50 to 100, with disks in memory, 2 instances a side and 2 million accounts.

| | |
|---|---|
| The primary's instances at 15,000 a second, alone and with both | 11.5 and 12.4, 11.2 and 11.8, 14.6 and 14.9 µs a row: 2 to 8% more |
| The standby's instances at that rate, with flushes, checkpoints and a cold cache | 3.5 to 4.3 µs a row |
| The same while it catches up | 1.5 to 3.5 µs a row, and 0.2 to 0.7 million rows a second |
| The standby's lag at 15,000 to 25,000 a second | median 0.24 to 0.39 s; at most 0.4 to 0.7 s in four runs, and **2.0 to 3.2 s in three** |
| The archive's lag | median 0.7 to 0.9 s, at most 1.6 s |
| Writes stopped by a switchover under load | 0.35 to 0.48 s |

The cause of the three long lags is not known. The archive had none at those times, so the busy machine may not be all of it; the standby's cache is cold after its restore.
The one pair of runs that went flat out gave 38,800 payments a second alone and 21,100 with both. All processes competed for the same cores, so that says nothing of the 10%.

**Where the time goes.** In the applier, 12% is searching leaves, 6% copying and 4% first touching the cache's memory. Gathering rows, which one task does, and sorting are about 3%.
In the collector the most is zstd, and then walking the records. It no longer makes a vector for each page's change; the gain is below the noise.

**A wrong guess.** The searches looked like cache misses, so the applier prefetched the leaves of each 256 scattered rows. Search and prefetch together then took 13.8% of the samples, against 11.9% before. It was taken out.
