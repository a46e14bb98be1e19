# What disks can still lose, and why

Each way that [docs/guarantees.md](../../docs/guarantees.md#what-is-not-promised) lists for the disks, with the reason that it stays.

**Every copy is lost.** No fix is possible. That includes a write that only one online disk took, since refusing those would let one disk stop the cluster. An older copy is then no good copy,
and where nothing shows that a copy is *not* older, to serve it might be a wrong answer. So it is an error, in these cases:

- A page or a block of a plain file is in doubt, and its mark or checksum is destroyed on every disk that had it.
- A log's only sound block is on a disk that missed the zeroing of its extent, where it may be an earlier database's.
- A block can be read on no copy at the time when a move frees it. To wait would let one dead sector stop the replacement of a disk for ever.

**Every disk that took a write silently drops it.** No fix is possible: the disks are then just as if the writer had died before it, and from that state the cluster must go on.
Telling more disks only raises how many must lie. For a log or the metadata that is at least two, and promise 1 is about one. For a page it is at least two with three failure groups, unless disks of two are away.

When the two disks fail in different ways, one dropping the write and the other going back, the first server's [memory](../bugs/a-dropped-commit-beside-a-bad-mirror.md) makes it an error.
It stays silent if that server has forgotten, as by a restart. That looks just like a power cut after which one disk is blank, from which the cluster must go on.
`known_issue_a_dropped_commit_is_missed_after_a_restart_beside_a_blank_mirror` shows it.

- *Tried:* an error whenever a blank or old disk has returned and the servers have no receipts. The loss became an error. So did every restart of the disks with one of them blank,
  with no write dropped: `a_mirror_that_returns_blank_is_no_error…` and `nor_is_a_receipt_that_was_handed_on_from_it` stayed down. That breaks promise 1.
- *Tried:* to note a log's end on every disk before each acknowledgement, and not only while it has one copy. The loss became an error. But a note waits for every disk, so one paused disk
  stalled all commits: `a_paused_disk_does_not_hold_up_commits` and four more tests of hedged writes failed. It also adds a round of writes to each commit, and fails if the first disk drops the note too.
- *Tried:* notes that need only some of the disks, and a server that writes down its receipts. [Both work as prototypes](attempts-on-forgotten-writes.md), and neither was finished.

**With two groups, one of them away, one disk is enough for a page.** The witness then has two copies, which may lie on the disks of the page.
The disk's server now [remembers what it took](../bugs/a-lone-disk-drops-a-page-and-its-mark.md), so it must also have restarted, or made room, before the loss is found. For that case:

- *Tried:* to believe no sheet that has one copy online. With one of two disks down, 47 of 48 pages were refused, so the loss of one disk stopped the cluster. And it does not even help:
  the mirror has missed both writes, so after its resync two copies agree on the old page and the old mark.
- *Tried:* to write no page while its sheet has one copy online. With one of two disks down no checkpoint ended, in any of the scenes of `set_aside` that make one, so the logs would stop the cluster instead.
  To keep the redo until the mirror returns comes to the same.
- *Tried:* a server that writes down its labels. [It works as a prototype](attempts-on-forgotten-writes.md), also for a single disk, and was not finished.
- Where the group that is left has a single disk, no other disk can help. Where it has more, the marks could go to a second one. [That was tried](attempts-on-forgotten-writes.md#marks-on-a-second-disk-of-the-group),
  and a disk could no longer be removed. *Not tried:* a tree of editions whose root is noted on all disks, at three more rounds for each write of pages.
- With three groups the same holds while both other holders of the sheet are away. To refuse then would stop a cluster that has its votes and a copy of everything.
- A sheet that has turned to *zeros* [no longer passes](../bugs/rot-in-a-page-and-its-witness.md). Only a disk that keeps a whole earlier edition is believed.

It is in the README's known issues, with `known_issue_a_lone_write_that_is_dropped_is_missed_after_its_server_restarts`.

**The operator gives up a disk or a log.** That is an order to go on without what it held. [No clock gives one up](../bugs/a-slow-disk-is-given-up.md).

**All disks are put back.** No fix is possible: nothing that the cluster can read has seen the later history.

**A process with the secret lies.** No fix is possible while instances write the disks themselves.

An independent review also read e4ffe32, which makes a change of votes or mirrors wait until the last one is recorded. It only adds a wait before a draft is edited, and an eviction or any later epoch ends that. Nothing was found.
