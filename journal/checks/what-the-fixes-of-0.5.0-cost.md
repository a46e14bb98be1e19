# What the fixes of 0.5.0 cost

97ba58e9 (0.4.1) and 6e69a618 in turn, three times each, on a 32-core machine that ran nothing else. Both were release builds without the recorded profile, with 16 codegen units.
Each run had a new cluster of 3 instances and 6 disks, and `conclave bench --case customers --accounts 200000` in a closed loop. The books verified after each.

| transfers a second | 0.4.1 | with the fixes | medians |
|---|---|---|---|
| sent whole, 1,000 connections, 10 s | 158,233; 155,589; 147,244 | 160,308; 148,256; 153,614 | −1%, within the range |
| statement by statement, 200 connections, 10 s | 2,016; 1,938; 1,920 | 1,433; 1,404; 1,497 | −26% |
| statement by statement, one connection, 4 s | 333; 326; 266 | 148; 199; 211 | −39% |

The p99 of whole transfers was 11.7 to 13.0 ms, and is 11.6 to 12.2. The fixes were not timed one by one. The loss is put down to the
[proof of membership](../bugs/an-evicted-instance-answered-on-an-old-proof.md), which each request now needs, also while it holds a hot row.

The same for 475c03aa, which has the admission of work and the watchdog. The host was busier, most of all in the fixes' last run.

| transfers a second | 0.4.1 | with the fixes | medians |
|---|---|---|---|
| sent whole | 140,429; 137,626; 141,499 | 131,902; 129,520; 109,410 | −8% |
| statement by statement, 200 connections | 1,673; 1,741; 2,099 | 1,343; 1,341; 1,176 | −23% |
| statement by statement, one connection | 428; 300; 475 | 254; 263; 179 | −41% |

Which fix costs whole transfers that was not traced.

The same for 78ade896, which has all but one small fix to `IN` lists. Each run had a second of warming up.

| transfers a second | 0.4.1 | with the fixes | medians |
|---|---|---|---|
| sent whole | 88,684; 165,377; 130,025 | 130,503; 134,468; 111,415 | 0%, within the range |
| statement by statement, 200 connections | 1,657; 1,736; 1,713 | 1,340; 1,222; 1,202 | −29% |
| statement by statement, one connection | 242; 219; 247 | 172; 170; 157 | −30% |

The host kept the processors waiting for 90, 2 and 17 s in the old runs, and 17, 13 and 44 s in the new. So the first row says little: the best runs differ by 19%, and the two with 17 s by nothing.
