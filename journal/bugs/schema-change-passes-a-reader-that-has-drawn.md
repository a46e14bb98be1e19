# A change of schema passed an open reader that had drawn

**Symptom.** An open transaction reads `gate`, and takes serial key 1 in another table. Another commits key 2. Then `TRUNCATE gate; SELECT max(id), count(*)` gave `2|1` at once,
and key 1 was committed afterwards. PostgreSQL waits, and gives `2|2`. `ALTER TABLE` did the same. Both were seen on real processes; 0.2.0 has the same code.

| option | verdict |
|---|---|
| Give notice to all readers, as `LOCK` does | A report would hold up the change, and payments would queue behind that. |
| The reader gets 40001 at its replay | It needs a notion of which changes count, and fails payments that PostgreSQL lets commit. |
| A reader that has drawn takes `ACCESS SHARE`, and `ALTER TABLE` waits for that mode | It would wait for `pg_dump` too, with payments behind it. |
| It takes `ROW SHARE` | It would wait for `LOCK … IN EXCLUSIVE MODE`, which lets readers pass. |
| It shares a lock of its own kind, on the table's definition | **Chosen.** It has real locks already, and a table that it has written or locked needs no more. |

**Cost.** An interactive transaction with a serial key takes one more lock for each table that it only reads. That was not timed. Whole transactions and reports pay nothing.

One that has only been shown `clock_timestamp()` may yet store it, and so is waited for too, unless it is `READ ONLY`. `now()` does not count: in PostgreSQL too it precedes the lock on the gate.
