# Open: back-office work that blocks payments, or waits out of turn

**Who found them.** Independent tests of 0.6.0 at its limits, and of everyday SQL. Each needs a change of design, which has not been begun. The tests are in `bulk_transactions::back_office`.

| how it shows | cause | the fix that is planned |
|---|---|---|
| One quiet row is updated beside a long query, and all payments wait until the query ends. | The scan makes it a bulk transaction. Its first attempt loses, and the next locks the whole table for that row. | A retry locks the keys that it wrote, and the table only if they are many. |
| A hundred sessions with temporary tables wait for up to 38 s. | Any two changes of the catalog conflict, by its one version. | Check a change against the objects that it looked up. |
| Of sixteen uploads into one table, some wait for 30 s. | Waiters poll, ever more rarely, so a newcomer wins. | One queue in order of age. A retry keeps its age. |
| Batches of payments that draw numbers wait for up to 34 s. | They take turns only after a deadlock. | The same queue, entered before the first lock. |
| Removing duplicates compares every pair of rows. | Any bound on a key counts as better than a hash, also a range that is open at one end. | Hash an equality in that case, and join a subquery below a row lock. |
| `RENAME VALUE` rewrites every table with the enum. | Rows spell their labels. | Keep the stored spelling, with a shown name beside it. |
