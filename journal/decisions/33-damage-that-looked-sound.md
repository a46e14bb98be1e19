# Damage that looked sound

**Problem.** The guarantees listed several ways in which damage passed for data. They had one cause: some state that damage
can produce (zeros, an older image) was also a legal state. Each now has a test, and all but that of plain files were seen to fail without their fix. The options that were
not built were only reasoned about.

## A lost page that reads as never written

Zeros must be believed for a page that was never written, even beside a damaged copy, or one bad disk is fatal. The page layer cannot
know which pages those are. Reading the tree layer showed what a lost page then did: a lost root was "destroyed", which clients were told
to retry; a lost spare was handed out again, with its versions restarting and a tree's id repeating; and three lost pages made a new, empty database.

1. Write every page when the file grows. It doubles the writes of a bulk load.
2. Never reuse a spare that reads as blank after a restart. It leaks up to 3 MiB at each.
3. Reuse it at a far higher version. Ids no longer repeat, but old links lead into a page that is in use, and can form a cycle.
4. *Chosen.* A ledger lists exactly which of its pages are blank, and one record gives 256 of them an empty change and takes them off that list.
   So every page that anything leads to has a version, and version 0 is an error everywhere. It costs a few bytes of redo for each page, and a write
   only for a spare that is still unused at a checkpoint. A database is taken for new only if its file has never grown.

## Rot on the source of a resync

The plan was to let the file's owner judge: keep the returning disk's block if it is sound and the source's is not. **That was a wrong guess.** A sound
block may be old, and keeping it turns an error into a stale answer. What matters is whether it is *current*, and three things show that:

- No member has written it. Members now remember single blocks as well as chunks of 64 KiB, up to 100,000 stretches of 256 KiB for each disk.
- A third copy agrees with it.
- Its checksum holds, and the source has either the same checksum or the same contents, so they were one write.

Otherwise it is overwritten, and the page is an error until it is restored.

## Contents swapped under a running server

1. Have the kernel report other writers (inotify, leases). Someone who damages one block would then cost a whole disk, and a lease blocks
   whoever copies a paused server's file.
2. Read the header after every read. It can double the I/O of uncached work, and the header changes only every 2 s.
3. *Chosen.* Two blocks take turns at holding a count that rises ten times a second while the disk is written. After each read the server looks at
   them *through the page cache*: one system call and no I/O, and it shows at once what `cp`, `dd` or `truncate` did. Anything odd is confirmed by a
   direct read. A file that has lost its name (`mv`, `rm`) stops the server too.

Its cost to uncached reads was not measured. A copy that lacks only the last 0.1 s still passes. Closing that would take a second write before each acknowledgement.

## The end of a log

Nothing can witness a log's last write but the write itself, short of a second round trip for each commit. But zeros need not be legal. The zeros that
were written ahead of a ring's first lap, for speed, are now fillers with a checksum, and the log never passes them. So the place after the last block
always holds something sound, and zeros there stop the recovery. The price: a first commit waits for 256 KiB of fillers, and zeros in that one place
on the only online copy make recovery wait for a mirror. A ring's directory that had turned to zeros used to mean "no logs"; it is an error too.

## What stays

A vote disk that forgot a vote, while all who know better are away, looks like one that restarted. The only cure is never to start without every vote disk.
Plain files are raw bytes at known places, with nowhere to keep a checksum, so their reads compare all copies instead.

## Tests that were changed

- `blocks_beyond_a_torn_write_never_come_back` made a block unwritten by zeroing it. It now puts back what the place held before. Nothing else differs.
- The planted early acknowledgement was first caught by a seed that said "an account is wrong", which was not among the accepted symptoms. It is now,
  and in return every planted bug's seed must pass without the bug, which was only assumed before.
- `the_books_verify_while_the_schema_changes` demanded more than 20 payments in 1.6 s, and in one seed the simulator itself held the pages for 1.6 s.
  Nothing was lost. The load now lasts longer by exactly the holds that were injected, and is unchanged in seeds without one.
