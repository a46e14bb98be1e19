# Backups of terabytes

**The problem.** Each backup read again all the runs that it shared with earlier ones: 12 TB a day, to copy a day's rows. A restore verified and wrote everything in one task, four runs at a time.

| option | read again | rot is found |
|---|---|---|
| Everything | 1.01 times the backup | by the next backup |
| Nothing | 0 | by the restore that needs the run, when the cluster's copy is gone |
| A random sample | any share | probably |
| **A thirty-second, in turn** | 0.06 of a backup of 260 MB, with its pages | within 32 backups, and the first find has everything read |

The turn follows from the backup's number and the file's name, so nothing is stored. A series with under 8 MiB of runs is still read in full.
An old backup may go although the shared runs were not read, since damage in those is its own as well.

**The restore** now writes as many runs at once as there are disks, and each batch is a task. On simulated disks that take 5 ms an operation, 48 tables took 313 s on 4 disks and 97 s on 24: 3.2 times as fast, not 6.
On one busy machine with disks in memory, 800 MB took about 4 s both before and after, and 5 s of processor time with the disk servers. At that cost 12 TB in two hours keep 11 cores busy. **That size has not been run.**

**The thirty-second was the wrong default, and 0.4.1 reads everything again.** A backup that is called finished must be one that can be restored, and with one rotten block up to 31 in a row were not.
Comparing sizes and times of change would have caught other programs' writes, but not rot, and parity would be a new format. So the saving is now `--read-all=false`, for stores that scrub themselves.
By default a backup of 12 TB reads 12 TB of its store. Weekly backups with an archive between them keep that to once a week.
