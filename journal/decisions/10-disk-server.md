# The disk server: what it promises, and where the queue lives

**Problem.** The customer's old system evicted healthy nodes when its disks were busy, and let a paused
node write after its eviction. So a fence must be absolute, and neither it nor a heartbeat may wait behind
data. The choices below were reasoned; the figures at the end are measured.

## No queue in the server

The obvious design is a priority queue in the server. It has to be bounded, and when it is full the server
must stop reading a socket, and with it the log write that is behind the checkpoint writes in that socket.
So each priority needs its own connection anyway. Given that, the queue is not needed: each priority has a
fixed number of places at the device, and a connection reads its next request when the last has found one.
The backlog stays in the client. A fence waits only for what is at the device, and no priority can starve.

This is sharing, not strict priority: a read can be behind a few background writes at the device.

**A wrong guess:** that a deeper device queue costs only latency. With 24 files on one device, whose queue
holds 256 requests, fio with io_uring read 131,000 blocks a second at depth 8 for each file (p99 3.5 ms) and
62,000 at depth 32 (p99 92 ms); one 2 s run each. Servers whose files share a machine now divide the depth.

## Telling busy from dead

A timeout on requests cannot tell a queue 5 s deep from a dead disk. The server therefore says "still
working" to a waiting client, but only while its device finishes things, and clients measure *silence*. A
frozen device behind a healthy server is silent too.

## Sending again

A write that timed out may still land. Leaving that to the callers would put the same subtle rule in three
layers, so the client sends again by itself, and the server opens a member's new session only when the old
one's writes have left the device. A client is tied to one boot of the disk, so nobody can read from, or
trust a flush of, a disk that restarted unnoticed.

The same hazard exists one level down: the kernel finishes a killed server's writes after its death. They
keep the file open, and so keep its lock, which the next server waits for.

## A failed flush is a reboot

After a failed write or flush, Linux may have dropped earlier writes, and reports that only once. Refusing
all work until an operator restarts the server is safe, but turns a passing error into a lasting outage.
"Writes may have been lost" is exactly what a new boot id means, so the server draws one, and the ordinary
path of a returning disk does the rest.

## Heartbeats are not written to the device

A beat is worthless after a restart, and no safety argument uses one. On the device, beats would share its
queue with the data, which is the failure that we set out to avoid. What is lost is that a beat no longer
proves that the device works; each answer says instead for how long the device has been stalled.

Fences and ballots are durable, in two copies that are *both* written before the answer. Writing them in
turn would halve the cost, but one rotten block could then take back a fence.

## Do the tests notice?

With the wait for writes in flight taken out of the gate, the fence tests fail in the simulator and on real
threads, and so does the test of reconnections. The planted bugs "no fence" and "no heartbeat lane" are caught
on every test run.

## Figures

A 32-core machine running nothing else; three runs of `cargo run --release -p conclave-disk --example
disk_load -- --mebibytes 64 --seconds 2`. Beside 120,000 to 142,000 reads a second, and beside every write
load, the heartbeats' p99.9 was at most 5.2 ms (the limit is 50). Runs this short hold about 1,600 beats, so
that is close to their maximum. No server went above 16 MiB.

`scripts/footprint.sh` measures an idle cluster of 8 instances and 24 disks: 0.26 cores in all (the limit is
one), 0.06 of that in the disk servers, which held at most 28 MiB each. The machine was busy with other work.
