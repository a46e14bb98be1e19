# Speed beside 0.6.0, before the new profile

The released 0.6.0 (0d547838) and a release build of 1eba17c0 in turn, three times each, on a virtual machine of 32 cores. **0.6.0 has its own recorded profile, and 1eba17c0 that same one, which no longer fits it.**
There were 8 instances with caches of 4 GiB and 24 disks on one device, but for the tenants, which have the defaults of `scripts/tenants.py`. The books verified after every ledger.

The host kept the processors waiting for **287**, 31 and 26 s in the runs of 0.6.0, and for 7, 8 and 12 s in the others. So all of 0.6.0's were disturbed more, and its first says little.
Only `pockets.sql` is a ledger that was never tuned to. The first three cases have the bench's own schema, in sizes that no trial had used. Bold figures are worse than every run of 0.6.0.

| case | figure | 0.6.0 | 1eba17c0 |
|---|---|---|---|
| 200,000 a second for 30 s, on 7 million accounts and 25 million past transfers | settled, thousands a second | 190; 200; 200 | 200; 200; 200 |
| | p50, ms | 1,647; 7.4; 7.5 | 7.4; 7.6; 8.7 |
| | p99, ms | 2,179; 41; 58 | 94; 45; 64 |
| | the hub's µs for a payment | 35; 32; 32 | **40; 41; 42** |
| | the other instances' | 49; 46; 46 | 48; 49; 50 |
| | their threads' wait for a processor, µs | 54; 26; 26 | 19; 20; 23 |
| the full mix at 40,000 for 10 s, with threefold bursts and drift | p50, ms | 11.5; 7.3; 6.8 | 9.5; 17.8; 15.6 |
| | p99, ms | 74; 31; 27 | 46; 60; 54 |
| | the hub's µs | 80; 82; 83 | **97; 96; 96** |
| statement by statement, 64 connections, 5 s | thousands a second | 4.6; 4.6; 5.0 | **4.3; 4.4; 4.4** |
| | p99, ms | 125; 114; 102 | 112; 120; 118 |
| `held-back/pockets.sql`, flat out, 1,000 connections, 5 s | thousands a second | 134; 140; 163 | 157; 155; 151 |
| | p99, ms | 15; 13; 11 | 11; 11; 11 |
| a thousand tenants, 5% paying another, flat out, 20 s | thousands a second at the end | 117; 125; 117 | 191; 195; 199 |
| | p99; longest, ms | 188, 182, 203; 764, 1,052, 913 | 22, 22, 22; 1,142, 879, 736 |
| | homes at the end | 8 | 1 |

## What it shows

- **Both targets are missed:** 200,000 a second within 25 ms, and bursts within 25 ms.
- **The hub is up to 30% dearer than 0.6.0's, bursts have twice its p99 in quiet runs, and statement by statement is 4 to 12% slower.** The cause was not traced.
  The stale profile is the first suspect: functions that have changed are optimised without it. With the same profile, 3fcbaf67 had 32 to 34 µs, and bursts at 33 and 39 ms, so the loss came with the commits since.
  The [limit on threads](../decisions/1410-threads-beyond-a-share.md) is among those. Switched on and off, it left the hub's time alone, but its trial with bursts was too disturbed to clear it. **Repeat this once the profile has been recorded anew.**
- **Tenants settle 1.6 times as many,** at a ninth of the p99, once their work has been gathered again. For the four or five seconds before that they are at 105,000 to 130,000.

## Where the time goes at full size

One run of a release build without that limit on threads: 3fcbaf67, a dozen later commits, and the cheaper fillers and scans. *Customers*, 10 million accounts, 100 million past transfers, 200,000 a second for 180 s.
The host's wait was 8 s. **Its books were not verified, and no run lasted ten minutes.** The table from before is in [1410](../decisions/1410-threads-beyond-a-share.md#where-the-time-went).

| | |
|---|---|
| the limit | 32 processors at 112 µs are 286,000 a second. The connections carry 200,000 only while a round trip takes at most 15 ms. |
| took | All was settled. The typical payment took 7.2 ms, the slowest 1% 183 ms, and the slowest 369 ms. Of the quarter-seconds, 15% had a p99 over 25 ms. |
| a payment in the instances | The log's write 3.4 ms, sending 0.9, the hub's queue 0.7, waiting for a processor 0.5. |
| µs of computing; of threads waiting for a processor | The hub 35; 10. The other instances 49; 30. Disk servers 10; 17. The clients 18; 2. Nine cores idled. |
| the device | 344 MB and 23,000 requests a second, at 0.27 ms each. |
| why the last were last | Of six seconds in which a bad spell began, the two worst (354 and 195 ms) had a device that took 1.4 to 1.8 ms for a request, with less to write than usual, while 12 to 18 cores idled. In the four others (48 to 76 ms), only six or seven idled, and up to three times as much fresh memory was cleared as usual. |
