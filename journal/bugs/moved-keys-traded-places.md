# Renumbered rows committed under each other's keys

**Found by** an independent test of the work on replays. 0.6.0 has it too.

**How it showed.** A routine moved rows 1 and 2 to 3 and 4 by way of key 9, in an order that rested on another table. That changed after the answer, and the rows committed under each other's keys.

**Cause.** An update's hash had only the key and the changed columns, so both orders had the same four hashes.

**Fix.** A change of key also counts with its whole row, in the ordered sum. Each value that arrives at a key or leaves it is then in the sum.
A new phase for each move was proposed. It would have made one `UPDATE` of many keys depend on the order of its rows, and differ in bulk from row by row.
The sum that members compare below level 7 must stay that of 0.6.0, so until then this holds only for a replay on the instance that gave the answer.

**Cost.** One more hash for each such row of an open transaction. A bulk change of keys, which locks no rows, gets 40001 if another changes one of its rows after the answer.

**Test** (session, `answered_writes`). `rows_that_pass_through_one_key_do_not_trade_places`.
