# Preparing a statement fixed the snapshot

**Found by** an independent test of drivers and the protocol.

**How it showed.** After asyncpg's `prepare`, a read-only session missed a payment that was acknowledged before its query was sent, and an idle one was closed with 25P03.

**Cause.** `Parse` and `Flush` opened a transaction. One that is read-only takes its snapshot at its first read, even of the catalog alone.

**Fix.** Messages that only prepare leave no transaction open. Within a block, one that has a snapshot before its first query begins again at that query.

**Cost.** Such a block opens two snapshots.

**Tests.** `a_report_reads_as_of_its_first_query_whatever_precedes_that` (session).
