# 1441. A rescan hashes its rows once that pays

**The problem.** Many plans ran a scan again for each row of another, although an equality tied the two: beside a bound on a key, behind a key's prefix that many rows share, in `ON`, `HAVING` or `LATERAL`,
in a recursion, beside a volatile function, and under `LIMIT … FOR UPDATE`. Only long queries on a snapshot are planned by cost, and the rules know no sizes.

| option | outcome |
|---|---|
| Prefer a hash to a range that is open at one end | Not built. It mends one case, and has a payment with one outer row read a whole table. |
| Turn subqueries into joins in each further place | Not built. Each place has its own reason against reading ahead, and the next would be missed. |
| **Keep the plan, and hash as it runs** | Chosen. It is one rule on the finished plan, for every node that is run again. |

A `Rescan` counts the turns that its runs waste. From 256 on it tries to read its rows into a table, and gives up after half as many rows as were wasted. So it costs at most twice what the plain way does, and a short statement never pays.
It keeps one table for each prefix of the key, so it reads no other tenant's rows. Rows with one key keep their order, so no sort that the planner has left out is needed after all. An error while hashing leaves the plain way in place.

A hash join that is run again with the same right side now keeps its table too. And a correlated `IN` is joined even if its subquery has a key, since no such key can use the equality of the `IN`.

**Its limit.** The table does not spill. Beyond half of an operator's memory the statement compares pairs as before, unless it can be planned by cost, which an `UPDATE` or `DELETE` with such a subquery now is.
