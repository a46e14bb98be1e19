# Retention by a horizon

**The problem.** Deleting one day of 42 scans both tables and has the whole tree written again: 42 bytes for each that goes, and 52 hours a day at 12 TB.

| question | chosen | not taken |
|---|---|---|
| Who hides an expired row? | The transaction, in `get` and `scan`, by horizons that SQL hands it with the catalog. | Each of some twenty readers in SQL: a new one would forget. Reading the horizon's row in each transaction: one more leaf for every payment. |
| How does a long value get its age? | Its header and each piece end with it, so a merge needs no look-up. | A header that describes itself: an index's value may already begin with the mark and have that length. |
| What protects a snapshot? | The compacting member waits until the snapshots that it kept when it read the horizon are gone. Every member knows every valid snapshot, and each read asks them all. | The reserved field `Applied` in the manifest, which readers would check. It fails long exports, and has a hole: a row that was dropped and then written again leaves "absent" as its before-image, and that read touches no run. |
| Which runs hold expired rows? | A sample of 32 blocks of each, in the compactor's memory. | The reserved histogram in the manifest: flushes, loads, excisions, attachments and backups would all have to carry it. |
| How much may have expired? | A sixteenth. The run with the greatest share then has about an eighth, so a retired byte costs eight written, by arithmetic. | |
| How does a child not outlive its parent? | Each child is no newer than its parent, and its horizon no lower. | Demanding the time in the foreign key, which needs a second unique index on the largest table. |

The price of the first choice is that a transaction which nobody has told of the horizons sees stored forms. An independent review found one, in a draft's row locks. Writing without the right age is an assertion.

**A `DELETE` with a join** held its table for its whole second run, since any payment changed something that the first had read. Now both tables are watched: the partner's by its own conditions, and
the target's by looking up each late row's partner. A general delta query was not built; it would have to read two snapshots beneath the draft's own writes.

**Not done.** Rows that never leave the leaves keep their space. The log calls an insert over an expired row an update, which a feed must correct by the old value's age.
