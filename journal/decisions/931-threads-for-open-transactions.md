# Threads for open transactions, and what stands in their way

`settle-interactive.pgbench` over 3 instances and 6 disks, clients spread evenly, 200,000 accounts, books verified. Payments a second in three runs of 1.4 s, on a 32-core machine that ran nothing else.
The builds had no link-time optimisation and no profile. In three of the six runs its processors waited about 30 s for the host's. Each variant ran in the same order on one cluster.

| | *even*, 1 | *even*, 64 | *even*, 256 | *customers*, 64 | *banks*, 16 |
|---|---|---|---|---|---|
| PostgreSQL with a standby | 598; 525; 689 | 9,058; 10,300; 13,162 | 10,965; 11,777; 13,615 | 2,893; 2,730; 3,200 | 1,836; 1,899; 2,223 |
| before: another thread after 20 µs of backlog | 237; 201; 240 | 3,452; 3,441; 3,335 | 3,365; 3,116; 3,396 | 1,602; 1,404; 1,643 | 1,035; 834; 983 |
| [930](930-the-proof-runs-beside-the-work.md), 20 µs | | 4,662; 4,187; 4,318 | 3,700; 3,708; 3,793 | 1,871; 1,878; 1,927 | 1,088; 1,213; 1,175 |
| the same without the origin's proof | | 4,062; 3,987; 3,711 | | 1,520; 1,601; 1,691 | 958; 1,058; 992 |
| the same with the second release | | 4,366; 4,208; 4,200 | | 1,834; 1,924; 1,928 | |
| **100 µs (chosen)** | | 5,705; 5,262; 5,279 | | 2,329; 2,451; 2,401 | |
| 400 µs, as for other work | 236; 293; 266 | 4,679; 4,859; 5,169 | 4,047; 4,001; 4,254 | 2,693; 2,660; 2,666 | 1,647; 1,858; 1,916 |
| 400 µs, and one thread always polls | 355; 421; 383 | 5,835; 5,722; 5,435 | | 2,483; 2,746; 2,740 | |

On eight cores of a busy machine the order is the reverse. *Customers* settled 2,160 and 2,451 at 20 µs, 2,084 and 2,077 at 100 µs, 1,762 and 1,770 at 400 µs, and 1,451 and 1,354 with polling; before, 2,148 and 2,272.
So 100 µs is the one that loses much nowhere.

By itself the origin's proof gains 5 to 23%, and the spared release nothing on one machine. Overlapping rounds are off at this distance, and were not measured.
Renaming a lock's holder, and finding a table's weak holders without a search, gained less than the runs vary. Not pacing the mesh gained nothing. Hurrying the log for each commit gained 5 to 16% for one connection, and nothing for 64.
Whole payments settled 60,764, 62,509 and 60,939 before, and 56,797, 61,909 and 61,296 after.

## What stands in the way

- **The hub's threads get in each other's way.** A payment costs it 560 to 700 µs at 64 connections and 1,600 µs at 256, where more threads are awake, and the rate falls. What they contend for has not been profiled.
  The suspects are the lock table's one mutex, which a statement takes about eight times, and the pool's.
- **With few threads the profile is flat:** waking 22%, the kernel's sockets 13%, and no function of ours over 1%. A chain is cheap since one worker runs the same code for sixteen calls in a row. Statements are not yet lowered or run in such groups.
- **The limit** for one connection is a round to the vote disks for each request, about half of PostgreSQL's rate on one machine.
