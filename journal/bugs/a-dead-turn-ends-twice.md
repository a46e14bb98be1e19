# A plain file lost a write, with no disk damaged

**How it showed.** Seed 21 of `every_promise_is_kept`: `check` found a block of a plain file that matched its checksum on no copy.

**Cause.** A writer was paused just as it asked to end its turn, and a disk died, so the metadata log stood still until that writer was evicted. The control node then
saw a dead writer's turn, and began to make its copies equal. A moment later the queued request ended the turn, and the next writer went in beside it. The control node wrote back
the block of checksums that it had read before, without the newcomer's. Before there were checksums, the same race could undo a write of the very same block.

**Fix.** The control node notes which dead turn it is in, and lets no overlapping writer begin until it has finished, whatever the log says.

**A relative**, by reading: a repair of blocks that a truncation had just taken away rewrote the checksums of the file's last group, outside its turn. It now does nothing.

**Test.** `the_next_writer_waits_while_a_dead_one_is_tidied_up_after`, whose seed 15 fails without the fix.

**Cost.** None.
