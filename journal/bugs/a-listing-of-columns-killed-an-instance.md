# A listing of columns killed an instance

**Found by** an independent test of the roles in 0.6.0.

**How it showed.** A role made 600 temporary tables of 1,600 columns. Each open transaction with DDL that then read `pg_attribute` kept 680 MiB, and none got 53200.

**Cause.** The rows of a system table were made as one value, and kept with the catalog. Nobody paid, and each transaction with DDL has a catalog of its own.

**Fix.** The role pays for the rows as they are made, object by object. The charge stays with the catalog for as long as that keeps them, up to 32 MiB for a role. Larger listings are not kept, and the query holds the charge.

**Test.** `weights::a_listing_of_the_catalog_is_paid_for_as_long_as_it_is_kept`.

**Cost.** A role's listing of over about 40,000 columns is made anew for each query.
