# A slot stopped for what was never published

**Found by** an independent test of a fix.

**How it showed.** While its publication did not exist, a sequence, an index, a change of type or an unrelated table gave it 42704.

**Cause.** Any tree but the catalog's counted as a change of its rows.

**Fix.** The catalog tells whose each tree is, and a writer that gives a table a new tree names the tables whose rows it changes. The first version also believed a catalog from *before* the publication was dropped. An independent test then showed a connected client miss the rows of a new table. Such a client now gets 42704 for any table, as from PostgreSQL, and passes an unrelated one once it has connected again.

**Test.** `a_slot_gives_every_row_or_an_error_whatever_becomes_of_its_publication`, `a_connected_client_misses_no_row_of_a_table_that_its_publication_comes_back_with`.

**Cost.** A table or index that is gone by then still stops the slot. PostgreSQL 15 gives the same 42704, as `a_dropped_tables_rows_from_a_time_without_the_publication…` shows.
