# Seats in the epoch record

**The problem.** Logs and metadata move to a quorum of the vote disks. A sealer must know which of them were online when a block was written.
`Disk::since` cannot say: a restart raises it, so after a power cut every disk would count as changed, and the model's sealing stops.

**What was chosen.** Each vote disk has a seat, with the epochs in which it last changed and last moved. Level, timeline, zones and demotion went
into the same format, so that it changes once.

- *One date was not enough.* Seats B, C, D and E are online, and C, D and E have a block. E's seat moves into D's group. B denies, C lies, and the other two cannot
  tell. By today's groups no quorum was possible, and the log would end. Hence `moved`: the old group is unknown.
- *The first draft dated every seat anew when their number changed.* A writer that died just after five became three could then never be sealed.
- *A seat has its own state.* A disk of terabytes resyncs for hours, and its seat in seconds.

**How few may be online.** Only online seats refill the others, and a reader needs two groups. So the verdict keeps a majority online, as it keeps
a pair's last disk. It goes down to two only where waiting cannot help: the third is blank, or the operator has given it up.

**A restarted seat that cannot be spared.** The first version treated it like a pair's last copy, which costs a cold start. An existing test, with one of three
vote disks dead and another restarted, then missed its 3 s in 8 seeds of 8. A cold start is needed for pages, whose last copy nothing vouches for. A seat's
writes are durable before they count, and one that went back is the one liar that quorums allow. So the seat now stays online, its disk's pages resync, and nobody resigns.

**The record of 0.1.** A restarted disk serves nothing until an epoch names it, so an upgrade must decide an epoch before it can see whether it has to refuse.
Writing format 8 at once would have locked the old program out of disks that only it can recover. So a record is written in the format of its own level,
and one epoch raises that.
