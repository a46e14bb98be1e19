# An old vote disk and a late host left 1 row of 1,001

**How it showed.** Disk 2 was down for a while. Everything restarted, disk 1 from an old copy, and the host of disks 3 and 4, which had all the
data, 20 s late. The past was served, and the good disks were overwritten when they came.

**Cause, fix, tests and cost** are those of [old-vote-disk-loses-commits](old-vote-disk-loses-commits.md): the cluster now waits for that
host. If the operator gives it up wrongly, its disks [are kept out and left as they are](disk-of-the-last-database.md) when they return.
