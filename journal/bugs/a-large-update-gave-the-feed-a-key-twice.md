# A large update gave the feed a key twice

An `UPDATE` of a unique key that outgrows an operator's memory writes its table anew, and checks uniqueness only at the end. So `SET id = id + 1` succeeded on 110,000 long rows,
where PostgreSQL, and Conclave on fewer rows, give 23505. The feed then sent 1→2, 2→3, and so on. A subscriber must stop at the first of these for good. A consumer that keeps
rows by key takes each for a delete and an insert, and so would lose every row but the last, in silence.

| option | against |
|---|---|
| Send all deletes, and then all inserts | A publication of only some actions would be told what did not happen. |
| Look up each new key, and refuse on a collision | It needs the set of keys that have been left so far, which is the memory that the load avoids. |
| **Never load such an update of a published table** | It must fit a transaction's memory, as with a table that has triggers. |

Found by an independent review, and seen with `pg_recvlogical` on real processes. Test: `a_large_update_never_gives_a_row_a_key_that_another_has_yet_to_leave`.
