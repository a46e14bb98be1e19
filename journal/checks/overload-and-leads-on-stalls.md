# Overload, and leads on stalls

Each ran once, on real processes that shared a saturated machine. Instances had one thread or two. The leads on open transactions and bulk changes had a release build, and the rest a debug build.

## One and a half times the capacity

Three instances with caches of 64 MiB, 300,000 accounts and a history of a million transfers.

| | calls, 10 min | interactive, 2 min |
|---|---|---|
| a second with 600 connections, before and after | 22,900; 26,600 | 2,660; 2,700 |
| with 1.5 times the former offered, by 3,000 | 24,200 | 2,640 |
| the worst 30 s, and the next worst | 14,800; 20,900 | 2,510; 2,630 |
| the longest gap, ms | 166 | 78 |
| p99 at a quarter of the capacity, before and from 3 s after, ms | 32; 22 | 44; 52 |
| the books | verified | not verified: the script lacked a flag |

The worst 30 s of the calls were not traced.

## Leads

| lead | what was run | result |
|---|---|---|
| An `INSERT` hung behind 187 MB of one role's open transactions | 190 of 1 MB, 24 of 8 MB and 600 small ones; then inserts of three sizes, by that role and the administrator | All succeeded within 2.1 s. |
| Bulk changes kept payments waiting for 15 to 60 s | 15 statements, on up to 1.3 million rows | Payments waited up to 4.3 s for those that changed their own rows, and up to 0.3 s for the rest. |
| A hub is evicted under thousands of pipelines | tenants, 1,500 pipelines, 68,000 a second for 50 s | No eviction, and no gap of over 125 ms. Single payments took up to 2.6 s, which was not traced. There was only one home. |
| Instances rejoin into a backlog | the hub and another killed, and back after 4 s, at 8,000 a second | 0.67 s at the kill, and 0.13 s at the rejoin. At a rate that it could not carry, the longest gap was 0.8 s. |
| A machine with a home and a disk loses power | both paused, at that rate | 2.1 s. |
| All disks are slow | links of 15 Mbit/s, caches of 32 MiB, pipelines of random keys | **It repeats.** The rate fell from about 600 a second to under 120 for 12 s, and came back by itself. The door lets in 2,000 a second whatever happens, as is promised, so it cannot act there. |
| A write in a transaction with an open cursor stood still on `disk_read`, in the simulator | the same scene with lags of 0 to 5 ms | It is slow, and does not hang: 11 s with no lag, and 21 s at 0.3 ms; from 1 ms on it gets 57P03. By reading, the cursor is read ahead a block at a time, and a simulated read is slow. A timeout of 20 ms took 5 s. |
