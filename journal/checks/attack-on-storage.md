# An attack on the witness of the pages, and on the last fixes of storage

An independent review read c3389cb, 9ac17ad, 18ff55c and 5047794, ran the 22 reproductions of bad disks with real processes, and swept
`one_bad_disk` over 1,000 seeds. It found five bugs:

| bug | found by |
|---|---|
| [A page that had been given up came back](../bugs/a-page-that-was-given-up-returns.md), without a commit | reading every path that drops redo |
| [A crash made blank pages unavailable](../bugs/first-write-of-a-sheet.md) | reading every way to a lost mark that takes no damage |
| [A resync put an old copy in the place of the last write](../bugs/an-old-copy-replaces-an-unreadable-one.md) | a seed |
| [A cold start left a good copy of the logs unread](../bugs/a-cold-start-leaves-one-copy.md) | two seeds |
| [The replacement of a dead disk waited for that disk](../bugs/a-dead-disk-is-waited-for.md) | a reproduction that showed again |

**Read, and found sound.** No test was written for these.

- The control node dies between a page's write and its mark: the page stays dirty, and the next one writes the sheet again even if no mark changes.
- An evicted writer's mark lands late, or the scrub marks a write that is not yet durable: the redo was durable first, so a recovery reaches that version.
- A new control node has not opened its pages: it serves the witness without waiting for its log, and calls are kept until then.
- A read races with a write: only a borrower, a backup and the check read without the lock. The first two then take it, and the check looks again.
- The file grows, or the disks are full: the witness grows first, so no write needs space. A restore marks pages before its bookmark moves.

**Not tried.** 12 TB, and what the witness costs under load.

**Left.** An owner may die between a page's write and its mark. If one copy is then destroyed and the other set aside, nothing vouches for that, and the page is an error
(one seed in 1,500; `known_issue_a_write_that_has_no_mark_yet_is_lost_if_it_is_set_aside`). The logs show that its version existed, but an earlier database may have left a
page of that version on a disk that missed its zeroing, and to believe that would be a wrong answer. Mending it takes a mark before the write too, or a second kind of
setting aside; neither was tried.

In a second sweep, of about 500 seeds, that was seed 722. Two others failed. In 604 the end of the storage metadata was destroyed on its only online copy, which
[a later fix](../bugs/a-lone-log-drops-its-last-writes.md) is about. In 626 the only copy of a page lay on a bad sector when a recovery needed it, so the page was given up
before the test healed the sector. A resync also still wrote a mirror's zeros over a block that cannot be read.

All three were mended later: [the write without a mark](../bugs/a-write-without-a-mark.md), [the page that was given up](../bugs/a-page-was-given-up-for-good.md), and [the zeros](../bugs/zeros-replace-an-unreadable-block.md).

## The notes of a log's end, and the fixes above

Another independent review read c4189b1, 8240f5c, b0dcc2c, 68fd01d, 9487863 and feca5d2. It looked for a commit that vanishes in silence, and for a
cluster without damage that cannot start. It found neither.

**Swept.** 720 new seeds of redo's `faults`, changed to have 2, 3, 6 or 8 disks and always to strike them; in storage, 100 of `mayhem` and 80 of `reshape`. None failed.

**Read, and found sound.** No test was written for these.

- No note is ahead of what was written. Each is made after the write is durable on every online copy. A move of the metadata writes its checkpoint in the old place first.
- A ring that is made again, a format that is resumed and a log that is salvaged all begin above their notes.
- A note that reached only some disks names a point that the log has passed, so it does no harm when those return later.
- A writer that skips views still owes a note for whatever it wrote alone, or else a resync has copied that.
- In a log that a disk had when it left, a resync puts no filler or earlier lap over a later block, and sealing reads a block that is set aside.
- Restarted disks stay online only in an epoch that is a cold start, or that forces one.

**Left.** Sealing waits until the second copy has caught up, not just until it answers. After a cold start that is a comparison of the whole disk.
`status` does not name the disk that is waited for.
