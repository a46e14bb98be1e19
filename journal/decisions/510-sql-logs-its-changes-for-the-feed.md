# SQL logs its changes for the feed

**The problem.** The design had the feed decode the rows that the stream already carries. Reading how they are written showed that a subscriber cannot use them:

- They are a transaction's net effect, in the order of the leaves. Two rows that swap a unique value through a third give two updates of which the first fails at the subscriber.
- A large change gives only `Put`, with no old value, and does not say whether it inserts or updates. A table that is written anew gives all its rows.
- An insert over an expired row is logged as an update. A long value comes in pieces, of which only some may have changed.

| option | for | against |
|---|---|---|
| Decode the stream's rows, and look up the rest | nothing more is logged | It needs a snapshot as old as the slot. The order of statements is gone for good. |
| Log old values in the tree's steps | one format | Every table pays, and the order is still gone. |
| **SQL writes a change log, which commits as an attachment** | PostgreSQL's events in PostgreSQL's order. The decoder knows nothing of trees, runs or horizons. | Published rows are logged twice. Each path that writes rows must call it. |

The last risk is guarded: the decoder fails with XX001 at a commit that wrote a published tree and has no change log. It cannot see a commit that logged only some of its rows.
The simulator's follower applies each change strictly and compares with the tables, which caught the planted bugs for batches, savepoints and bulk work.

A large log spills into runs that no tree lists. The stream already kept attached runs for its readers, so these are kept and reclaimed in the same way.

Tables' definitions are records of the same log, and a slot stores those that held at its restart position. So the feed needs no old catalog.

**Not done.** Retired rows are not sent as deletes, since finding them is the scan that retention exists to avoid. That has to be accepted by name ([515](515-what-clients-of-the-feed-take-to-rise.md)).
