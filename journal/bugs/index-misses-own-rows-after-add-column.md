# Indexes hid a transaction's own rows after ADD COLUMN

**How it showed.** A transaction changed rows, added a serial or generated column, and read through an index. It
committed a sum of 100 for 150, or got XX002.

**Cause.** That rewrite gives the table a new tree of rows, and keeps its indexes. Whether a table stands still, and may
be read outside the transaction, was judged by the tree of rows alone.

**Fix.** `is_still` asks of each tree whether it is private or held, and asks the transaction itself whether it has
changes for it.

**Test.** In `crates/sql/tests/simulation/large_work`: `indexes_show_a_transaction_its_own_rows_after_a_new_column`.

**Cost.** Such a table is read through the transaction until the commit.
