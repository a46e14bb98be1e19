# 1141. The outcome of a transaction whose client was shown its identifier

**The problem.** After 08007 a client could only send its payment again with the same key. `pg_xact_status` needs a durable record, and a way to bar a commit that is still on its way.
But audit triggers call `txid_current()` in every payment, and those must pay nothing.

| option | against |
|---|---|
| A row for every identifier ([972](972-one-address.md)) | Every payment with an audit trigger writes one more row, at a rising key. |
| Look for the commit in the logs, as an origin does for a dead hub | Checkpoints drop them within seconds, and a restore or a standby has none. |
| One bit of the identifier says that it is recorded, so that no row means "aborted" | It saves the first commit. But the bit is chosen at the first draw, which is the trigger's, and after a restore no row would mean a guess. |
| A row for each open transaction that has an identifier | Payments that are sent statement by statement would pay. |
| **A row only once the client's own statement shows the identifier** | It costs those a second commit. Other identifiers give null, where PostgreSQL knows. |

A client that has not seen its identifier cannot ask after a lost answer, so little is given up.

- The row says "open" before the identifier leaves. The commit turns it to "committed" among its own writes, and an asker to "aborted". Those conflict like any two writes, so no clock and no membership is part of the argument.
- The asker first asks the session's instance whether it is still in that transaction. The simulator makes that answer wrong seven times in ten, and that costs only 40001s.
- The first row is written where the transaction runs, so a payment stays on its hub. Whether it was shown travels with its draws.
- A transaction without writes stores "committed" after its confirmation. As a writer it would have its reads validated, and a report would fail.
- No row means null, which makes restores, promotions and expiry safe with no further rule. Only a commit that finds no row below the horizon must fail.
- The rows have a tree of their own, since every payment reads the root tree.

**Not built:** `pg_current_xact_id_if_assigned`, since PostgreSQL assigns at moments that we do not have, such as a row's lock.

**A test that changed before it landed.** Seed 4 of `an_outcome_is_final_and_true_whatever_fails` paid too little to count. Its log showed three loads of two to three seconds, on a cache of 128 pages, each with the busy row locked.
Loads now take another row. The seeds, the faults and the least number of payments are the same.
