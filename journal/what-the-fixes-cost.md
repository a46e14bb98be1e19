# What the fixes cost payments

4faee0d and bc354cd ran in turn, three times each, on an otherwise idle 32-core machine: 8 instances, 24 disks, and
`conclave bench --case customers --accounts 1000000`, for 15 s at each rate. All runs held their rates, and the books were verified.

| | p99 at 40,000 a second | p99 at 120,000 | processor time of a whole run |
|---|---|---|---|
| 4faee0d | 13.2, 9.5, 9.0 ms | 18.2, 14.8, 13.9 ms | 547, 528, 491 s |
| bc354cd | 9.9, 9.3, 9.5 ms | 15.4, 13.8, 14.6 ms | 562, 508, 528 s |

That shows no cost, but everything was cached. **Not measured:** a history larger than the caches, where each missed page is now read from every
copy; the highest rate; and a kill of the hub. Each bug's entry gives the other costs of its fix.
