# An independent review of the lower layers

The reviewer wrote none of what journals 33, 34, 36, 42, 43, 48 and 50 describe. The code was read for ways to lose a commit, serve stale
data, give an extent two owners, let an evicted node write, decide an epoch twice, make a wrong backup, or hang. **No new way to lose a commit was found.**

## Found

| fault | how it was found | now |
|---|---|---|
| A page that was zeros on every copy was left out of a backup that then verified. | known | Every rebuild counts the pages off against the ledgers in the backup itself. |
| A disk whose link led nowhere, or a mistyped `/dev/...`, became a sparse file in `/dev`, which is memory. | reading, after a wrong `--path` was accepted | Refused. |
| Instances that still ran while their disks were wiped left heartbeats there, of high incarnations, which hid those of the new format. Each member was evicted every 7 s until its incarnation had caught up. | by that very mistake, on real machines | A life that has hung up hides nothing. One whose machine lost power hides no member any more (`a_life_whose_machine_has_lost_power…`). |
| `disks replace 1 --with 2`, where 2 was in use, simply removed disk 1. | trying it | Refused. |
| A control node that died between deleting a ring and its sidings leaked those for good. | reading, then a test | The next discard finishes. |
| A resync let go of the map before asking whether an extent was a hole. A move could free the source, and another file zero it, so that a blank disk was passed over. | reading only: it takes a question that waits through ten round trips, and **no test shows it** | It keeps the map. |

**The lost page** could have been caught by the instances, as the scrub does. But each page that is new since the last checkpoint is also zeros
on disk, and would have to be borrowed from the hub. So a backup is read back before it gets its manifest. That costs the cluster nothing, and
also proves the files. It adds the time of a `verify-backup`, and a run that is interrupted then for longer than a ring lasts starts over.

**A wrong guess.** A ring whose sidings are gone passes for a node without logs, and a test showed it. But nothing can delete the sidings of a ring
with a log, while an `instances add` that races with a `remove` can leave a new ring without any. Making that an error would have stopped every recovery.

## Not broken

- *All at once, in the simulator* (`storage/tests/simulated/together.rs`): three changes of disks, each with a disk returning blank or old in the middle, random
  faults on every process, a scrub, and removed disks coming back as they were while they voted. Seeds 0 to 400 passed.
- *All at once, on separate machines,* at 40,000 payments a second: a vote disk was replaced during a scrub and a backup, and the instance that was both control node
  and hub was killed. The books verified, and so did those restored from that backup, with 12.7 million transfers.
- *By reasoning alone:* the reuse of sidings and sealing from them; the cold-start rule with one old disk among moves, since each new copy comes from the one it
  replaces; a second formatter after the change to `is_fit`; the backup's instant across an eviction; the pulse; and the gates, trackers and watches on real threads.
- *Some forty wrong, repeated or interrupted commands* on a small cluster. All the others were refused with a reason, or did what they should.

## Do the tests judge the rules?

28 rules were broken by hand, one at a time, and the nearest tests were run. 22 are now noticed. Many of those are noticed by tests that this review added (`moves.rs`, and others of
bequests, sidings, mending and fillers).

| unnoticed | why it may be no more than a second line of defence (reasoned) |
|---|---|
| a resync waits for a switch to end | Its watches reach each member behind the new map. |
| a change of members gives up a move | A watch already distrusts such a window, and copies with a shadow never agree. |
| the stamp after a switch | Every copy of the metadata would have to go back. |
| an heir relies on the bequest's stamp | The cluster service notices a disk that is older than a stamp. |
| a reader looks at the ring again after the sidings | Without it a race gives an error, not wrong data. |
| a formatter is admitted only before any node | It refuses formatted disks before and after it joins. |

## What the operations cost, on separate machines

The setting and the figures are in [operations.md](../../docs/deploying.md#what-these-cost). One instance was both control node and hub, which is the worst case.
A first try, with a run of 10 s for each operation, was useless: p99 was 28 to 70 ms with nothing going on, and 32 to 61 with. So the
load ran without a break, and its latencies were sorted by what was going on when they ended.

A move sent each extent of 4 MiB at once, through the link that carries the hub's redo. It now sends 256 KiB at a time. In one run that switched between the two,
p99 was 40, 35, 40 and 47 ms before, and 43, 37, 33, 43 and 34 after, against 25 to 44 in the pauses. Taken together that is 41, 39 and 36,
so **the gain is within the noise.** The one removal at 84 ms, before that change, is not explained.
