# A snapshot's lookups made a round trip each, also under a table lock

**Who found it.** An independent test of 0.6.0 at its limits. It is the larger part of [payments waiting for a whole change](payments-wait-for-a-whole-change.md).

**How it showed.** An `UPDATE` of 10,000 rows with a trigger stopped all payments for 5 to 48 s. A report with a subquery for each of 50,000 accounts took 5.7 s on an idle cluster.

**Cause.** Each lookup on a snapshot borrowed its leaf, and asked every member for before-images. Leaving out the question for locked tables only halved that, since the trigger reads others too.

**Fix.** A snapshot never changes. After eight short reads of a tree, a reader fetches the rest of the leaf, takes it back to the cut, and keeps that *window* for the reads that follow (`snapshot/windows.rs`). Windows grow while reads follow each other,
take 4 MiB at most, and are given up after 2,048 more misses than hits. If a window meets damage or a dead member's rows, the read is made again for only what was wanted.

At first the windows counted as a transaction's memory. An independent test of the fix found that twenty open reports then used up the room for writers' rows, and got 54000. They now count against no client's limit.
While all windows of an instance take over 64 MiB, each reader drops its own at 64 KiB (`open_reports_that_have_looked_up_many_rows_take_no_room_from_writers`).

The same test saw that ascending lookups far apart fetched 16 leaves each. A window now grows only if a read has found its rows since the last (`windows_grow_only_while_they_are_of_use`). That was not timed.

**Test.** `bulk_transactions::under_locks::a_snapshots_lookups_share_their_round_trips`, with the planted bug `ReadsFetchNoWindows`.

**What is left.** Keys that lie far apart in a large table, and draws, still cost round trips under the lock. The lock still covers the whole table. A first run now learns of a changed row only in its round.
