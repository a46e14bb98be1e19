# A reserved block of a sequence was handed out twice

**Found by** an independent test of locks and sequences.

**How it showed.** A procedure called `nextval`, stored that value in a row, and reserved the next 99 with `setval`. About 45% of another session's values fell into reserved blocks.

**Cause.** A draw was forgotten once any row had its value, or after any bulk statement. That was meant to leave `setval(s, max(id))` after an insert unguarded.

**Fix.** Such a draw still guards a `setval` that moves beyond it.

**Cost.** An interactive transaction that stores its draw and then moves the sequence further gets 40001, if others have drawn in between.

**What is left.** A value that a column's default has drawn guards nothing, as in PostgreSQL.

**Test** (session, `reservations`). `a_block_is_reserved_even_if_its_first_value_is_stored_before_the_setval`.
