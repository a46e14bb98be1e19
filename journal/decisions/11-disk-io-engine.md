# Reaching the device: io_uring or threads

**Problem.** Every commit waits for a durable write, and on one machine the disk servers take their CPU
from the instances. io_uring needs `unsafe` and is forbidden in many containers, so it has to earn its place.

Both engines were built, with direct I/O, and durable writes as one `RWF_DSYNC` call. The table has the
median of three 2 s runs of `cargo run --release -p conclave-disk --example disk_load -- --mebibytes 64
--seconds 2`, on a 32-core virtual machine running nothing else: random 4 KiB blocks of 24 fully written
files on one device. CPU is the servers' alone. `CONCLAVE_DISK_ENGINE=threads` chooses the pool. The last
two columns are of the change in 1de124d, and the first two of its parent.

| I/O a second, and µs of CPU for each | io_uring | of fio, range | io_uring, yielding | threads, yielding |
|---|---|---|---|---|
| reads, depth 6 on each disk | 123,000; 47 | 87 to 142% | 102,000; 40 | 70,000; 130 |
| writes, depth 6 | 103,000; 48 | 90 to 105% | 87,000; 37 | 77,000; 131 |
| durable writes, depth 6 | 42,000; 80 | 99 to 116% | 40,000; 75 | 33,000; 251 |
| durable writes, depth 1 | 26,000; 115 | 91 to 104% | 28,000; 105 | 22,000; 197 |
| one durable write at a time, on one disk | 3,800; 92 | 61 to 64% | 3,600; 92 | 3,500; 145 |

Shares above 100% show how much the device varies from one second to the next, not that we beat fio.

**Decision: io_uring,** driven by the thread that reads the sockets, for a third of the CPU. The pool stays
for zeroing, flushes and the control lane, and takes over where io_uring is refused. With the pool alone,
reads missed the goal of 70% of fio (57% in one run on another, shared machine).

**A wrong guess:** that io_uring would also cut the latency of a lone durable write. Both take about
0.26 ms, of which the device alone takes some 0.16. This last row is the one below 70% of fio: with nothing
to overlap, the round trip to the server shows in full.

**Tried and removed: yielding before sending a batch.** It cut the mesh's CPU to a third, so we tried it on
the disks' connections. At depth 6 it saved 6 to 23% of the CPU and lost 5 to 17% of the rate, both within or
near the spread of the runs. At depth 1, which is where a log lives, the difference was within the spread.

**First writes are dear.** A durable write into a hole of a sparse file must also store the file system's
metadata: 15,000 a second over 24 disks instead of 26,000, with a median of 1.5 ms instead of 0.9. A redo log
pays this on its first lap. A block device does not. Zeroing makes holes all the same, since that is what
lets a 200 GB file be made in seconds.
