# PL/pgSQL kept stale values

**How it showed.** In an independent review, a `FOR` over no rows left its target as it was, so one bank got another's rate. A record that
was filled in two branches failed with 55000, which `WHEN OTHERS` caught. `FOUND` was wrong after an `EXIT` to an outer label,
and `ROW_COUNT` after `RETURN QUERY` and `CREATE TABLE AS`.

**Cause.** Each is a path that skipped an assignment which PostgreSQL makes. A record's fields are fixed when it is compiled, by the
assignment before its use in the text, and a mismatch was reported as the routine's mistake rather than as our refusal.

**Fix.** An empty `FOR` stores nulls. A jump out of a loop sets `FOUND`. Every statement but `CALL` sets `ROW_COUNT`, which begins at 0.
A record that has other fields than it was compiled for gives 0A000, which no `WHEN OTHERS` catches. So does a missing field, unless the
record really lacks it. Such records are refused, not supported: that would take compiling a statement for each shape.

**Test.** `written::stale_values`, against PostgreSQL.

**Cost.** None to speak of. A mention of a field that a record lacks now fails when it is read, not when its statement begins.
