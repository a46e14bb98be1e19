# Open: back-office work that blocks payments, or waits out of turn

**Who found them.** Independent tests of 0.6.0 at its limits, and of everyday SQL.

| how it shows | cause | the fix that is planned |
|---|---|---|
| A subquery that cannot become a join compares every pair of some millions of rows (`growth`). | The table into which a rescan hashes its rows does not spill. | Sort them into a scratch tree, and look each key up there. |
