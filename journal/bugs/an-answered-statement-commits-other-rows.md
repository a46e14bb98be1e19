# A statement that had been answered committed other rows than it had worked out

**How it showed.** An independent test of locks. `CALL book()` was answered, another client changed a row that it had read, and the commit put its row into another table. After a `CREATE TEMP TABLE`, any answered statement could store other values.

**Cause.** The digest that a replay must repeat was of values alone. A change of schema, a bulk load, an interrupted statement or one deferred update dropped it for the whole transaction, and a missing digest passed for agreement.

**Fix.** `replay::writes` sums up table, old key and changed values of each change, in bulk too, with changes of schema and notifications. It cannot be absent. It also binds a statement whose answer leaves in the middle of a request.
See [600](../decisions/600-digests-and-skipped-checks.md).

**What is left.** Below level 5 a transaction that moves between its instance and a hub is compared by the old digest, since the other may be of an older release.

**Tests** (session). `answered_writes`. Its first three failed before.

**Cost.** A hash for each row that an open transaction changes in bulk, and a second one for each other row. More 40001: an open bulk change or `CREATE TABLE AS` whose source changes before the commit was worked out again in silence.
