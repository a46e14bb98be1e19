# Open: back-office work that blocks payments, or waits out of turn

**Who found them.** Independent tests of 0.6.0 at its limits, and of everyday SQL. Each needs a change of design, which has not been begun. The tests are in `bulk_transactions::back_office`.

| how it shows | cause | the fix that is planned |
|---|---|---|
| A hundred sessions with temporary tables wait for up to 38 s. | Any two changes of the catalog conflict, by its one version. | Check a change against the objects that it looked up. |
| Removing duplicates compares every pair of rows. | Any bound on a key counts as better than a hash, also a range that is open at one end. | Hash an equality in that case, and join a subquery below a row lock. |
| `RENAME VALUE` rewrites every table with the enum. | Rows spell their labels. | Keep the stored spelling, with a shown name beside it. |
