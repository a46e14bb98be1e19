# A check computed in its column's new type

**Found by** an independent test that followed public reports about PostgreSQL.

**How it showed.** After `ALTER COLUMN fee TYPE bigint`, `CHECK (fee / amount <= 0.05)` divided integers, and passed a fee of 90%. Indexes on expressions and partial ones changed likewise.

**Cause.** They are stored as text and bound anew. PostgreSQL keeps the casts that it had added, and we kept only the types of quoted literals.

**Fix.** The binder notes the type as which each part is used (`bind/operands.rs`). Each cast that PostgreSQL would have, and that the change would lose, is written into the text.
A `BETWEEN` that uses a part as two types is spelt out first; refusing it, as the first fix did, stopped honest migrations. Such an `IN` gets 0A000.

**Test.** `written::migrations`.

**Cost.** None for rows. A check that an earlier release has changed stays so, since its old types are not stored.
