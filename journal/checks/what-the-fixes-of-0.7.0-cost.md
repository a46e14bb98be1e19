# What the fixes of 0.7.0 cost

0d547838 (0.6.0) and 24bd867f in turn, three times each, on a 32-core virtual machine that ran nothing else. Both were release builds without the recorded profile, with 16 codegen units. Later fixes were not timed.
Each run had a new cluster of 3 instances and 6 disks, and went through the cases in the order below. Each case loaded a new ledger, and ran `conclave bench --case customers --accounts 200000` for 8 s, after a second of warming up.
The loop is closed, but for the cases at 40,000 a second. The last three began once `conclave archive`, writing to a directory on the same machine, had taken its first backup.
The books verified after each case, every transfer was answered, and each archive was 0 s behind at the end.

The host had other tenants. In the three runs, of about 126 s each, the 32 processors together waited for it for 1.5, 4.8 and 12.1 s with 0.6.0, and for 19.1, 2.2 and 4.2 s with 24bd867f.
So **the third run of 0.6.0 and the first of 24bd867f were disturbed**, in which cases is not known. They count in the medians. Bold medians have ranges that do not overlap.

| case | figure | 0.6.0 | 24bd867f | medians |
|---|---|---|---|---|
| sent whole, 1,000 connections | transfers a second | 161,670; 160,331; 157,625 | 130,848; 152,733; 151,282 | **160,331 → 151,282** |
| | p99, ms | 11.5; 11.6; 11.5 | 14.1; 11.8; 11.8 | **11.5 → 11.8** |
| | longest, ms | 19; 22; 28 | 24; 17; 18 | 22 → 18 |
| 40,000 a second, 3,000 connections | transfers a second | 40,046; 40,044; 39,945 | 39,928; 40,020; 40,026 | 40,044 → 40,020 |
| | p50, ms | 4.3; 4.5; 4.3 | 4.4; 4.4; 4.8 | 4.3 → 4.4 |
| | p99, ms | 8.2; 8.5; 8.3 | 8.4; 8.1; 8.8 | 8.3 → 8.4 |
| | longest, ms | 14; 15; 14 | 16; 13; 14 | 14 → 14 |
| 64 pipelines of 64 | transfers a second | 319,120; 288,819; 377,776 | 367,586; 304,760; 295,746 | 319,120 → 304,760 |
| | p99, ms | 41; 112; 20 | 45; 134; 106 | 41 → 106 |
| | longest, ms | 60; 639; 34 | 144; 471; 350 | 60 → 350 |
| statement by statement, 200 connections | transfers a second | 3,928; 3,790; 3,711 | 3,648; 4,007; 3,698 | 3,790 → 3,698 |
| | p99, ms | 467; 473; 518 | 500; 449; 502 | 473 → 500 |
| | longest, ms | 557; 823; 651 | 557; 479; 610 | 651 → 557 |
| five statements in one message, 200 connections | transfers a second | 47,637; 45,482; 46,156 | 42,840; 43,843; 44,393 | **46,156 → 43,843** |
| | p99, ms | 7.5; 7.8; 7.7 | 8.4; 8.3; 8.0 | **7.7 → 8.3** |
| | longest, ms | 12; 12; 13 | 12; 15; 13 | 12 → 13 |
| `--batch 100`, 64 connections | transfers a second | 40,262; 65,875; 29,300 | 41,112; 33,638; 27,075 | 40,262 → 33,638 |
| | p99, ms | 191; 126; 3,178 | 317; 430; 3,047 | 191 → 430 |
| | longest, ms | 2,900; 131; 3,473 | 2,802; 3,211; 3,424 | 2,900 → 3,211 |
| sent whole, one connection | transfers a second | 1,172; 1,079; 1,068 | 1,055; 1,023; 851 | **1,079 → 1,023** |
| | p50, ms | 0.77; 0.83; 0.84 | 0.84; 0.87; 1.01 | 0.83 → 0.87 |
| | p99, ms | 2.3; 2.3; 2.2 | 2.5; 2.5; 3.1 | **2.3 → 2.5** |
| | longest, ms | 6; 12; 5 | 7; 4; 12 | 6 → 7 |
| archiving: sent whole, one connection | transfers a second | 1,163; 1,074; 946 | 1,005; 888; 788 | 1,074 → 888 |
| | p50, ms | 0.77; 0.84; 0.91 | 0.82; 0.96; 1.10 | 0.84 → 0.96 |
| | p99, ms | 2.2; 2.3; 2.7 | 3.6; 3.3; 3.1 | **2.3 → 3.3** |
| | longest, ms | 3; 4; 74 | 8; 8; 7 | 4 → 8 |
| archiving: 40,000 a second, 3,000 connections | transfers a second | 40,092; 39,999; 39,855 | 40,059; 40,048; 40,063 | 39,999 → 40,059 |
| | p50, ms | 4.5; 5.0; 4.8 | 4.8; 5.2; 5.1 | 4.8 → 5.1 |
| | p99, ms | 9.3; 10.0; 10.1 | 9.7; 11.5; 10.6 | 10.0 → 10.6 |
| | longest, ms | 19; 21; 22 | 18; 20; 28 | 21 → 20 |
| archiving: sent whole, 1,000 connections | transfers a second | 148,376; 126,816; 126,965 | 144,712; 141,364; 143,304 | 126,965 → 143,304 |
| | p99, ms | 12.9; 15.0; 14.9 | 13.2; 14.0; 13.7 | 14.9 → 13.7 |
| | longest, ms | 45; 338; 25 | 26; 25; 44 | 45 → 26 |

## What differs beyond the ranges

- **Whole payments are 5.6% slower**, and 5.6% too without the disturbed runs. The worst run, a disturbed one, was 18% below 0.6.0's median.
- **Five statements in one message are 5.0% slower, and one connection alone 5.2%.** The p99 of these three cases is 3 to 10% longer.
- **With an archive, one connection's p99 rises from 2.3 to 3.3 ms.** Its rate is 17% lower by the medians, and lower in each pair of runs, but the ranges overlap.
  A commit now [waits for the other instances' clocks](../decisions/1350-a-floor-of-the-steady-time.md) while there is a stream, which may be the cause. Under load no cost of that shows beyond the ranges. All instances were on one machine, so this says nothing of slower links.

No cause has been traced, and the changes were not timed one by one. With three runs each, ranges lie apart by chance in one row in ten, and [a loss of 4% in 0.6.0](what-the-fixes-of-0.6.0-cost.md) did not repeat. These losses have not been measured a second time.

Both commits stall. With `--batch 100`, nothing at all was settled for 0.6 to 1.2 s, and some batch waited about 3 s, in two runs of 0.6.0 and in all three of 24bd867f. Pipelines waited up to 639 ms with 0.6.0, and 471 ms after it.
Those two cases vary too much to show a loss of 5%.
