# Copies of a type stayed as they were

**Found by** an independent test of migrations.

**How it showed.** After `ALTER TYPE … DROP ATTRIBUTE` an aggregate with that state gave another field. A check kept an enum's old labels once its column was dropped.

**Cause.** Objects hold copies of their types, and the list of those lacked an aggregate's state and dropped columns.

**Fix.** Both are listed and renewed. An aggregate that has gone stale must be created again.

**Test.** `written::migrations`.

**Cost.** None.
