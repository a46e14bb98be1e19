# An independent review of changes of the catalog that the hub commits

It covers [1081](../decisions/1081-the-hub-commits-changes-of-the-catalog.md), merged with speculative reads, owners and `pg_xact_status`.

## The record

Six clients on three instances sent random transactions of tables, columns, constraints, indexes, temporary tables, `LOCK`, `COPY`, grants, owners, sequences, enums and views, with rows and savepoints.
Each was mirrored in PostgreSQL 15 as its outcome became known. Payments, some in pipelines on one hot row, noted a default, a function's result and a row that one transaction changes together.
The hub, another instance or both were killed, paused or drained, and all disks were stalled: 67 faults in five runs, with 8,500 changes and 113,000 payments. One run was at level 5, beside an instance of 0.5.0.

Every change was there whole and once, or not at all, as its client was told. No payment ran on an old definition, the feed had everything once and in order, no table stayed locked, and `conclave check` found nothing.
A lost payment, a lost change and a stray table that were planted in the record were all caught. Several homes, full disks and cut links were not tried.

## A silent instance

An instance that kept changing the schema was stopped at a random moment. These are the longest waits of payments at the other two, on one machine.

| program | rounds | longest wait |
|---|---|---|
| before 1081 | 10 | 2.0 to 2.1 s in six rounds, and at most 11 ms in the others |
| with it | 25 | 12 ms |
| its author's build, before the merge | 10 | 186 ms once, and otherwise 16 ms |

## Found

- **A tree in doubt stayed so until the hub's eviction.** After stalled disks had given `CREATE TABLE` 08007 in four rounds, dropping all tables left four trees more than without a stall. Such a table would have kept all its space.
  The doubt now also ends once the schema version has changed. A tree that was never attached waits for the next change of schema.
- An owner's revoked privileges come back if the table goes to the administrator and back. That was meant, and the manual now says so.

Two other suspicions were ruled out by reading. A fresh tree and its rows are durable before the hub attaches them, and the hub refuses, under its latches, to commit for an origin that has been evicted.
