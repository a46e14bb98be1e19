# Ordinary reloads got 40001 with nobody else connected

**How it showed.** Emptying and loading two tables in one transaction failed at every try. So did going on from a caught
duplicate key to a large statement.

**Cause.** A later statement makes the transaction run again. The load of a COPY was kept only for the very same trees,
and a DELETE or an index build makes new ones in each run. And in bulk, or in a draft, a statement blames the least
duplicate or orphan and not the first, so its error was not the one that the client had seen.

**Fix.** A load's recipe names no tree: it has the table's definition and, if it matters, its rows. A statement that
failed row by row is run so again, and a draft looks for the first orphan. A COPY whose load cannot be kept, or that may
fail under a savepoint, spills its data instead of spending it. Taking the empty trees from the tape was rejected, as it
would not cover built ones.

**Test.** In `crates/sql/tests/simulation/large_work`: `two_tables_are_reloaded_in_one_transaction`,
`an_error_that_was_caught_is_the_same_in_a_draft`, `a_copy_whose_load_is_not_kept_can_run_again`.

**Cost.** A load into a small table reads that once more. Such a COPY takes its own size on the disks until the commit;
if that is refused, it is spent as before.

**A bug of the fix.** An independent review found that the last part of each spilled `COPY`, up to a sixteenth of an operator's memory, stayed in memory
and counted against the 32 MiB that a transaction may keep for running again. So a few large copies after a savepoint, or one on an instance with a large cache,
got 40001 at every try. That part is now spilled when the data ends, and does not count meanwhile.
`progress::spilled_copies_do_not_use_up_the_memory_for_running_again` failed before.
