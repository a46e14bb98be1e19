# An upload beside a change of retention was stored in the table's old layout

**How it showed.** An independent test of changes of schema named, changed or reset `retention_column` during a large `COPY`. Both were acknowledged. The 150,000 rows were then unreadable and a look-up panicked its instance;
or they expired by the old column; or their ages were read as a column that was added later. Beside a rise of `retain_from`, rows below it were acknowledged and gone.

**Cause.** The `COPY` ran again, and took its kept load, since the hash of its recipe was the same. That hash used the table's serde encoding, which skips the fields that were added after it was frozen.

**Fix.** `Table::definition` takes the table and its indexes apart with no `..`, and so does each other part of the recipe. A load also knows its least age, so a rise that spares its rows spares it too. See [600](../decisions/600-digests-and-skipped-checks.md).

**Rows that are damaged already.** A value without its age is XX001, and so is a column that would be read from a stray age; the older columns of such a row can still be read.
`conclave check` compares each stored age with its row, and finds bytes after a row's last column. Nothing can find rows that have been retired by a wrong age and merged away, or a wrong value that an `UPDATE` has written back.
A row without an age whose last eight bytes are whole columns reads as if it lacked those; only the check finds it.

**Tests** (session). `large_work::beside_migrations` runs 27 changes of schema in the middle of seven kinds of large work, in its first run and in a second, against their serial orders. `an_upload` and `an_insert_that_reads_no_table` failed before,
as did `check::rows_that_are_stored_for_another_retention_are_found_and_stop_no_instance`.

**Cost.** The check reads an aged table twice. A large `COPY` gets 40001 if its table's publications, replica identity or row security change meanwhile.
