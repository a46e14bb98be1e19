# Attempts on writes that a disk drops and its server forgets

[Two losses](what-can-still-be-lost.md) stay silent if a disk's server restarts, since its labels and receipts are in memory. Three remedies were built as prototypes, and none is in the code.
**The first works. So these losses can be mended, and are open because that work is unfinished.** "The two tests" are their `known_issue_` tests. No prototype was run with instances as real processes, or with the suites above `pages`.

## The server writes down what it took

It appends labels and receipts to a checksummed log, durably, after the write and before the answer, and replays that at its start. A label is struck out before its place goes to another file.
The log names the volume, so a blank replacement starts afresh.

| where the log is | the two tests | the device drops the log's entry too | one disk returns old, with no write dropped |
|---|---|---|---|
| on the device, after the data | nothing lost in silence | **lost in silence**, page and commit | recovers |
| in a file of the host | nothing lost in silence | noticed | **recovery stops** after a cold start, on the label of a write that was never acknowledged |
| the same, discarded if the disk's header is older than an entry | nothing lost in silence | noticed | recovers |

With all three, the other simulated tests of `redo` passed. Those of `pages` were run with the second, and passed. Of `storage`'s 125, run with the first two, 122 passed and two long ones were cut off.
`a_file_that_grew_in_small_steps_is_moved_at_the_rate_that_was_asked_for` failed with both: with the second, moves took 17 to 58% longer than their rate asks.

What the last still lacks:

- A bound. The log only grew. It needs compaction, or a table with a place for each block. Only a table would also end the forgetting after 8 GiB, which the prototype kept. Not tried.
- A place. A disk's server writes nothing but its device today. The file must be on another one, and so needs a setting, a format, and a rule for when it is full, damaged or missing.
- The rate of moves, above.

*Not tried:* to save only at an orderly stop. Both tests kill the server, so it could pass neither.

## Each commit is noted on some of the disks

While a log has all its copies, each group commit waited for a note on three disks, or on all but one if that is fewer. With two disks and with eight, the lost commit became an error, and a paused disk stalled nothing.
Two other simulated tests of `redo` failed: `blocks_beyond_a_torn_write_never_come_back`, which tears a write that it has seen acknowledged, and `the_wait_names_those_disks…`, where the wait got another name. Both would have to be rewritten.

With two disks the commit is still lost if the first drops the note too. It does nothing for pages, and was not built for the metadata. Every note rewrites both copies of a disk's header, on the lane that fences use.

## What these two cost

`redo`'s example `commit`, with two nodes of 32 clients and eight disks on one file system. It was a debug build on a busy machine, run twice, so only the order of magnitude counts.

| | records a second | median latency |
|---|---|---|
| as it is | 27,500 and 40,800 | 1.0 and 0.7 ms |
| a log in a file of the host | 17,300 and 17,400 | 2.0 and 2.7 ms |
| notes | 4,600 and 3,900 | 12 and 15 ms |

## Marks on a second disk of the group

With two failure groups and four disks or more, the witness got four copies on two pairs, in the allocator and the balancer. With one group of two disks away, a dropped page and mark were noticed after a restart of that server, and a disk could be replaced.
But to remove one of the four was refused for lack of room, which works today: a file cannot change its number of copies. For the same reason no existing database would gain. The known issue's test, which has one disk in each group, lost its page as before.
The existing suites were not run with it, and its scene was not seen to fail without it, since page and sheet then lay on different pairs.
