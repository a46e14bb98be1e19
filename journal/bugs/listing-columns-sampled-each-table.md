# A listing of columns sampled a table for each column

**Found by** an independent test of the roles in 0.6.0.

**How it showed.** `information_schema.columns` took 1.1 s for 3,900 columns, where 0.5.0 took 0.09 s.

**Cause.** `relpages` and `reltuples` of `pg_class` come from a sample of the table. They were meant to be worked out only for a query that reads them, but nothing removed them from the plan.
Release 0.5.0 read `pg_class` once, for a hash join. Release 0.6.0 looks its row up for each column, and so took two samples for each.

**Fix.** `prune` drops those two columns unless something reads them.

**Test.** `weights::a_listing_of_columns_samples_no_table`.

**Cost.** None.
