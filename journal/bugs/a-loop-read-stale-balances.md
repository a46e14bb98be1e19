# A routine's loop read stale balances

**How it showed.** `FOR r IN SELECT id, balance(id) FROM … LOOP UPDATE …` stored other sums than PostgreSQL, since every call of `balance` came before
the first turn. A loop over a function that writes, which was left after one turn, had called it for all 100 rows.

**Cause.** A loop ran its query to the end when it began.

**Fix.** If a volatile routine or a sequence could tell, the loop keeps a cursor, which reads as of the loop's start (`routine/loops.rs`). It reads as far ahead as
PostgreSQL does: one row in a procedure or `DO` outside a transaction block, and otherwise 10 and then 50. Its tables are not written anew meanwhile.

**Test.** `written::loops`. Its script differed before.

**Cost.** Such a loop is refused if its body changes the schema of a table that it has yet to read; PostgreSQL refuses most of those too.
