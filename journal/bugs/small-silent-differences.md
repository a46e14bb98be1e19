# Small silent differences

**Found by** independent tests and reviews of SQL.

**How it showed.** Each of these gave an answer where PostgreSQL gives another, or an error.

| what | now |
|---|---|
| `COPY` dropped an escaped carriage return at a line's end, and took lines that end in two ways | as in PostgreSQL |
| A list of column definitions rounded a record's number, or cut its time | 42804 |
| `right(text, -2147483648)` gave the empty text; PostgreSQL 15 overflows, and gives all | 0A000 |

**Cause.** Each had its own.

**Fix.** As in the table.

**Test.** `written::applications`, and the test in `value/src/copy/decode.rs`.

**Cost.** None.
