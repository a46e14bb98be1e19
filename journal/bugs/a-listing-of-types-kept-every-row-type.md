# A listing of types kept the row type of every table for good

**Found by** a reading of the code of 0.6.0.

**How it showed.** An instance keeps each version of a type until it stops, and refuses all roles' DDL at 512 MiB. Each listing of `pg_type` added the row types of all tables, so temporary tables beside a driver that lists types would get there.

**Cause.** The listing interned a table's row type, only to read its name and its identifier.

**Fix.** It describes row types without making them. A row type that a statement uses is still never freed, which is a known issue.

**Test.** `weights::a_listing_of_types_keeps_nothing_of_a_temporary_table`.

**Cost.** None.
