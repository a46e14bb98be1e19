# A cast that did nothing outlasted a change of type

**Found by** the comparison of changes of type with PostgreSQL.

**How it showed.** `CHECK (m::int < 2)` on an integer began to round once the column was a `numeric`, and an index on `(m::int)` took 1.5 and 1.6 for one key.

**Cause.** PostgreSQL stores no cast to the type that its operand has. We keep the text.

**Fix.** `keep_types` takes such casts out of each formula over the column, before it writes in those that PostgreSQL has added. It costs nothing. Those of an earlier change stay.

The first form of this fix also cut out a subscript or a field after the cast, since they share its position. An independent test found that before any release.

**Test.** `written::a_cast_that_did_nothing_ends_with_a_change_of_type`.
