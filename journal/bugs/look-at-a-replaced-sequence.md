# A look at a sequence that another had just set stalled for 8 s, and got 40001

**How it showed.** `SELECT last_value FROM s` in a `READ ONLY` transaction, as `pg_dump` sends it, failed if another client had
called `setval` since the snapshot. A `setval` that met another's did the same now and then.

**Cause.** `setval` gives a sequence a new tree and drops the old. A look reads the tree in a transaction of its own, which took
the dropped tree for an ordinary conflict, and tried again until it starved. A draft's `FOR UPDATE` reads a table in the same way.

**Fix.** `read_apart` asks the catalog after a conflict. If the tree is gone, it is the client's transaction that runs again. One
that is read-only follows the sequence to its new tree instead, as in PostgreSQL a sequence is outside any snapshot.
It does not if the owning table has been emptied too: a dump would then have the old rows and a restarted sequence.

**Test.** `shown_values::a_report_looks_at_a_sequence_that_has_been_set_since_its_snapshot`, which was seen to fail, and the
one after it, which guards the exception.

**Cost.** One read of the schema version after such a conflict, and for each look of a report.
