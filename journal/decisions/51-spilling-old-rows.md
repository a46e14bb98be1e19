# Long reports: spilling old rows into trees

**Problem.** A snapshot was given up once one instance had kept 128 MiB of old rows, about 1,500,000
([61](61-snapshots.md)). At 100,000 payments a second the hub changes that many in seconds, so a report over ten million
accounts could be run again for ever.

| option (reasoned; only the last was built) | why not |
|---|---|
| More memory | Only moves the limit. |
| Forget the rows behind the reader | A transaction may read a table twice, and a slow client reads nothing for long. |
| Spill to files of the disk group | Cheaper to write, but each needs the control node, and something must remove them after a crash. |
| **Spill to fresh trees** | Chosen. They are already reclaimed when dropped or when their maker dies. The price is that they are logged and cached. |

At half of the memory the rows are frozen, sorted and written behind the commits, in blocks of 16 KiB with one entry in memory for each.
The other half takes what comes meanwhile. A reader's question is put to every spill that overlaps it.

**Measured** once each, on a 32-core machine busy with other work (load about 70): a read-only transaction sums the accounts,
4,000,000 of them are then changed through one instance, and it sums them again. At 7688d6a (4,000,000 accounts) the second
sum got 40001. At 96cb976 (10,000,000) it gave the first one's answer, in 13.4 s against 3.5 s, and the data file grew by 408 MiB.
What spilling costs the payments was not measured.

**What remains.** A snapshot is still given up at a change of membership, beyond 8 GiB of spills on one instance, or if
spilling falls 64 MiB behind. Looking up single rows costs a block of each spill.
