# 954. Loading, and a standby, for terabytes

These were found by reading. None was run at a size where it matters. Three shares loaded 14 million dated transfers while two of four instances were killed, and four shares verified them.

**Files.** Each change of a file takes its turn at the control node: 13 a second on 112 disks. A load's first file grew in eight steps to 64 MiB, and each later one had that size, so a slice of 1.3 GB took about 30 changes.
Its files now have a 4,096th of the disks, between 64 MiB and 1 GiB. The first begins with 16 MiB, as most loads are small, and then gets all at once: that slice takes 5 changes.
A fixed 1 GiB would give a small table columns that take long to merge, and let a few loads reserve small disks. Where there is no room, a file grows in small steps as before. Large ones are filled, and not zeroed.

**The bench.** One account has 6% of all entries. Shares and passes are now cut at the quantiles of a sample, which every machine draws alike, so a cut may lie within an account.
Each pass works out what its accounts had before from one period of the history. That costs a second pass over 2^27 transfers, and spares all arrays of all accounts. At first the threads fought over the busy accounts' sums, which doubled the loader's processor time. A part that verifies goes on from the entry before its first.
A `COPY` that fails is sent again through the next instance. Asking whether it has landed would race with its commit. A duplicate key on the second try does not.

**A standby's stream** was kept from before the runs were copied, which at 256 MiB/s takes longer than 128 GiB last from 6 TB on. It is now kept from the backup's last pass. The restore must still end within those 9.4 hours.

**A restore is still one process,** which writes to all disks at once on up to 16 threads. It took 0.5 processor seconds for 0.17 GB, and 2.6 for 1.7 GB, at 1.2 GB/s between disks in memory.
A backup took 1.0 and 8.1, of which no instance had over 1.1, now that they take turns.
For 12 TB in two hours its machine must send 27 Gbit/s. Several machines would each have to be a member while the disks are being formatted, which today admits one. Writing under that one's name would hide their writes from a resync. That was not built.
