# Small silent differences

**Found by** independent tests and reviews of SQL.

**How it showed.** Each of these gave an answer where PostgreSQL gives another, or an error.

| what | now |
|---|---|
| `COPY` dropped an escaped carriage return at a line's end, and took lines that end in two ways | as in PostgreSQL |
| A volatile function in the `FROM` of a subquery or a recursive term was called for each outer row | as in PostgreSQL: it is spooled |
| A subquery's volatile calls were left out for the rows that `OFFSET` skips | as in PostgreSQL |
| A routine's cursor had no more rows after a fetch whose error was caught | 55000 |
| `'a'::char(3) = 'a '::name` was true | as in PostgreSQL |
| A list of column definitions rounded a record's number, or cut its time | 42804 |
| `right(text, -2147483648)` gave the empty text; PostgreSQL 15 overflows, and gives all | 0A000 |

**Cause.** Each had its own.

**Fix.** As in the table.

**Test.** `written::applications`, `written::evaluated_once`, `written::routine_cursors`, and the test in `value/src/copy/decode.rs`.

**Cost.** None.
