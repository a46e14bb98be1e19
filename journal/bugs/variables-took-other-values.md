# A routine's variables took other values than PostgreSQL's

**How it showed.** An independent review compared written cases:

- `SELECT INTO` a row variable took a lone composite column whole, and not as the first field, also in a table of one such column;
- `FOREACH` into a record wrapped each element in another row, and a record was assigned to a row variable as text;
- `RETURN NEXT NULL` gave a null for a row of nulls;
- `RETURN QUERY` and `RETURN` of a row rounded 1.6 to 2, where PostgreSQL gives 42804;
- `ROW_COUNT` differed in a handler, and after `DO`, an empty `EXECUTE`, or an expression with a query;
- `EXECUTE … INTO` of a command without rows made its targets null, and `RAISE` could give an error the state 00000.

**Cause.** One function filled variables and results alike, which PostgreSQL treats differently. The others were oversights.

**Fix.** Each has its own (`fill`, `fill_result` and `element_targets` in `routine/compile.rs`).

**Test.** `written::variables`. Its script differed before.

**Cost.** A routine that PostgreSQL refuses for these reasons now fails here too.

**Rows without a named type.** `FOREACH` took none apart, since a routine is compiled with the types of its fields and such an array has none. It now takes them from what is written in `ARRAY[…]` or
`ARRAY(SELECT …)` (`written::unnamed_rows`). Any other such array, or one whose rows differ in their types, still gets 0A000, which is a known issue: a value does not carry its type. Giving it one was not tried.
