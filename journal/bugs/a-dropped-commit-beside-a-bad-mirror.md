# A dropped commit was lost in silence beside a bad mirror

**How it showed.** A disk drops the last write of a log, the writer dies, and the other copies return blank or old. Three cases of that were known to stay silent, although the first disk's server was still running:

1. it had been given the block by a resync or a move, which leaves only [a receipt at second hand](a-receipt-outlived-its-only-block.md);
2. its disk had kept a later write that was under way at the same time;
3. the mirror had gone back by less than a stamp, and passed for restarted.

**Cause.** A receipt names only the highest block, and one that was handed on does not say whether that block came with it. In the third case the drop was known, and taken for harmless.

**Fix.** A server keeps [the label](a-lone-disk-drops-a-page-and-its-mark.md) of each log block that it writes, which is its writer's life and its number. A resync or a move gives it those of the blocks that it has written there.
Any other write of that place erases the label, so one without its block proves that the device has dropped it. If the log's end is in doubt, and no copy has such a block, that is an error.

**Tests.** In redo's `lone_copies`: `a_block_that_a_resync_has_given_is_an_error…`, `so_is_a_block_that_a_move_has_given`, `a_later_write_that_overlapped_the_dropped_one_does_not_hide_it` and
`a_dropped_commit_is_an_error_beside_a_mirror_that_is_old_by_less_than_a_stamp`. Each lost its commit without the fix.

**What is left.** [The server restarts first](../decisions/what-can-still-be-lost.md), or makes room after 8 GiB of other logs and copies. A block that it took from the writer then still has its receipt.

**Cost.** Up to 80 MiB more in each disk server, a request for each piece that a resync or a move writes, and protocol 36.

The third case costs availability. It cannot be told from a write that reached only the disk that dropped it, whose writer died just as the log was down to one copy. Recovery went on from there, and now needs `--give-up-damaged-log-ends`.
That stopped 1 of 2,000 histories of `liar`'s `nothing_vanishes…` (seed 1835), whose oracle does not excuse it, and none in which no write is dropped. The storage metadata has always been as strict.
It is a known issue, with `known_issue_a_dropped_write_that_was_never_acknowledged_stops_no_recovery`.

**An attempt on that.** A dropped block was made an error only if a disk is known to have come back blank or old. The known issue's test then recovers, but
`a_dropped_commit_is_an_error_beside_a_mirror_that_is_old_by_less_than_a_stamp` loses its commit in silence, so it was not kept. No other test of `redo` changed.
