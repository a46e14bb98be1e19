# Removing duplicates compared every pair of rows

**Who found it.** An independent test of everyday SQL on 0.6.0.

**How it showed.** `DELETE … WHERE EXISTS (… b.reference = a.reference AND b.id < a.id)` took over 30 s on 20,000 rows. So did such a join in a transaction that had written, and `NOT EXISTS` under `FOR UPDATE SKIP LOCKED`.

**Cause.** The planner's rules took any bound on a key for better than a hash, and joined no subquery where reading ahead could be noticed.

**The fix,** and its limit: [1441](../decisions/1441-a-rescan-hashes-its-rows.md).

**Test.** `growth::no_drawn_join_or_subquery_compares_every_pair` draws joins and subqueries at two sizes, and counts the turns of the executor's loops. It also compares each answer with that of a spelling that cannot be hashed.
