# LOCK takes a lock, and then a hold

**Problem.** `LOCK` only held the table, so it did not wait for open writers: a day was closed with 1 whose entries added up to 11. Readers passed `ACCESS EXCLUSIVE`.

**Decision.** `LOCK`, `TRUNCATE` and `DROP` take a real lock on the table. From `SHARE` up, `LOCK` still commits a hold after that.

The hold looks needless, since commits respect the lock. But an insert that arrives whole only *notes* its lock. It could draw a key before or during the `LOCK`, and
commit after it, below the last key that the locker saw. The hold changes the schema's version, so such an insert runs again, and new ones wait before they draw.

| rejected, without being built | why |
|---|---|
| Watch table locks at each draw, as for rows | Every serial insert would pay, and a batch with watches cannot be sent to the hub. |
| A second `SHARE` locker leans on the first one's hold | When the first leaves, inserts read the clock and draw under the second. Each now has a hold of its own. |
| Every reader notes `ACCESS SHARE` | Every interactive reader would need a master and a round trip. Readers note it only while the table has a hold. |
| `ACCESS EXCLUSIVE` holds against readers | Such a hold also stops backups, and spreads to all the transaction's other tables. |
