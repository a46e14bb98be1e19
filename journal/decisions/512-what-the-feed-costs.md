# What the feed costs

`scripts/feed.py`, on 2 instances and 6 disks in memory, built without LTO. The machine's 32 cores had a load of 90 to 130 from other work, so the spread is wide.
The processor time is that of both instances.

| | runs | payments a second | µs a payment |
|---|---|---|---|
| one slot's backlog, to a client that discards it | 7 | 157,000 (91,000 to 260,000) | 5.1 (3.7 to 10.1) |
| the same, to `pg_recvlogical` | 7 | 88,000 (71,000 to 185,000) | 5.6 (3.5 to 9.4) |
| settling, with no feed | 3 | | 35 (34 to 36) |
| then published and spooled | 3 | | 44 (43 to 49) |
| then with no feed again | 3 | | 42 (41 to 49) |

The target of 100,000 was missed in one run of the seven, under the highest load. A slot decodes on one thread.

**A wrong guess.** The first four runs lacked the last row, and seemed to show that publishing costs 10 to 17 µs. Much of that is the ledger's growth between the two measurements.
A profile gives under 1% to writing the change log, and about 8% to zstd, which packs the spool.

**Not measured.** A slot that is read while 100,000 payments a second are settled; a real device; the rate at which a subscriber or Debezium can take them.
