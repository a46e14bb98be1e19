# A third copy of the logs

**Problem.** Everything loses power. Disk A returns as it was a moment earlier, and its mirror B is dead or late.
A holds the last stamp, so it passes for a disk that merely restarted; B is given up; a log ends early; and
acknowledged commits are gone without a sign. The simulator found this, and its fault was then wrongly
narrowed ([journal 91](91-changed-fault-tests.md)). Pages are not at risk: whatever A lacks of them is in the
logs. Only the ends of the logs are.

Something other than A and B must have seen each commit, or else the cluster must wait for B. The options,
of which only the last was built:

1. **Always wait for the mirror.** Safe, but a disk that dies in a power cut, which is when disks do die, then
   keeps the whole cluster down until someone is called.
2. **Note each log's length on a vote disk.** Sent beside the write, the note cannot tell "A went back" from
   "the write never arrived", so a busy cluster would wait after all. Sent after it, every commit takes two round
   trips.
3. **Tell a restored file by its inode or its times.** That misses snapshots of a device, and rests on a clock.
4. *Chosen.* **Keep every log in three failure groups, and start cold only with two of them.** A note that is sent
   beside the write is unambiguous if it holds the data itself. Sealing already takes each block from any copy that
   has it, and the storage manager could already keep three copies, so the change is one rule (`needs_a_missing_disk`).

One dead disk or failure group still needs no operator. With two missing, or one of a cluster that has only two
groups, the cold start waits, and `--give-up-missing-disks` is the operator's word that no disk was restored.

**Cost.** Half as many redo writes again, side by side and so with no added round trip, and half as much space again
for the logs. Data keeps two copies.

**Wrong guesses.**

- We had written that waiting was "the only cure". That was true only of two copies.
- Third copies alone are not enough. With them and the old rule, a test that lets two disks be late lost a log in 1 of
  its 30 seeds: each late disk had a sound mirror, so both were given up.
- We thought that the loss needed a cold start. Working through the rule showed a second way: B is offline, and A
  restarts a moment old while the instances stay up. Nothing replayed the logs, and **all 12 seeds of a new test served stale pages.**
  Now any disk that stays online through a restart makes a cold start, not only a pair of them. Two tests had demanded that
  the members stay in that case. They now demand the cold start, within the same limits.

The simulator's fault has its full strength again, and the ignored test passes.

**Left.** A is trusted if both other copies were offline already, or fail in the moment between the cold start and the
sealing of the logs. Every good copy is lost then, but in silence.
