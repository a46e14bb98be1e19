# Metrics, formats, and following our own guide

**HTTP.** Two paths and one request for each connection need a parser (`httparse`), not a server framework, which
would not run in the simulator. Callers share the lobby that bounds the other ports. The answers come from a thread
of their own, and metrics are made at most five times a second. All this is reasoned; the test holds 1,500 idle connections.

**The address is written in `cluster.toml`,** and not worked out from another port. So an older file opens no port that
its owner did not ask for, and deleting the line turns the endpoint off.

**Only the control node gives the metrics of the whole cluster.** An instance that is cut off has an old view of the disks,
and would keep an alert firing. The price is a gap of a scrape or so when that role moves.

**An unknown format passed for damage.** Every block carried a version, but reading the code showed that a redo or page block
with another one was simply "not sound". A recovery overwrites a page that has no sound copy, so an older program could have
destroyed a newer one's pages. Now a block whose checksum is right and whose version is unknown is refused by name, and a
recovery that meets one stops the process. `tests/formats.rs` forges such blocks on real disks.

## The guide, on real machines

Three instances, three disk hosts with a block (loop) device and a file each, and one operator's machine, with TLS, at
ecbb5d6. **Those machines do not run systemd,** so each unit's command was run by hand as its user, without capabilities. The units
themselves have only passed `systemd-analyze verify`: their restarts and their sandboxing are untried.

At 5,000 payments a second the hub was paused, and then a disk host's servers were killed. A real Prometheus fired
ProcessDown, InstanceEvicted, DiskOffline and NoSpareVote, and had LatencyHigh pending, which was true. The books
verified. After a stop of everything, with the instances started before the disks, all was well within 8 s.

What that changed:

- The steps used `conclave` without putting it on the path.
- `status` advised `conclave up` on a cluster of several machines; said nothing of the last spare vote, or of a resync; showed an
  evicted instance's last heartbeat as if it were fresh; and called the end of the format "instance 0.1 left".
- Six ordinary epochs followed the eviction within three minutes, enough to push it off the screen. Evictions now stay.
