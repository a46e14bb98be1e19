# A literal time moved with the session's zone

**How it showed.** After `SET TimeZone`, a prepared `INSERT` of `'2020-01-01'` stored another moment than PostgreSQL's, and an open cursor gave another.

**Cause.** Plans are shared by sessions, so such a literal is read as the statement runs. PostgreSQL reads it when it parses.

**Fix.** A prepared statement remembers the zone in which it was read. In another, a copy with that zone stands in for it, until a change of schema has it planned again.
A cursor with such a literal gets 0A000 in another zone.

**Test.** `written::settings`. Its script differed before.

**Cost.** A statement that is sent to the hub has one more field, within protocol 35.

## `'now'`, and routines

**How it showed.** A prepared `'now'` gave each run's time, and a routine read a literal in each run's zone. PostgreSQL keeps the first value of both.

**Fix.** A prepared statement remembers its time too (`plan::Moment`), and is read again when a schema is made or dropped. Programs are shared by all sessions, so a session remembers when it first ran
each instruction with such a literal, and gets 0A000 if the value would be another (`routine::Readings`). A literal with its own zone no longer counts, also in a cursor.

**Test.** `written::literal_times`. Its script differed before.

**Cost.** A routine that reaches such a literal cannot run on the hub. One with `'now'` is refused in a session's second transaction, where PostgreSQL gives the time of the first.
What a statement takes to the hub has the time too, within protocol 35.

## A statement that changes the zone itself

**How it showed.** An independent review inserted a literal from a query that called `set_config`. The rows got the literal as of the new zone.

**Fix.** A statement that may change a setting is planned with its literals already read, and so is every `EXECUTE`. A routine's statement is checked afterwards too, and gets 0A000.

**Test.** The last group of `written::literal_times`, which differed before.

**Cost.** A statement with such a literal is planned at each run if its tables have triggers, or it calls what may set something.

**Still open.** PostgreSQL also reads again after `ANALYZE`, which it runs by itself whenever it likes, and keeps the literals of a function in SQL only if it has inlined that into a plan which it keeps.
No rule can follow that. Refusing every such literal would break the many statements whose value never changes. It is a known issue.

## `DISCARD PLANS`

**How it showed.** A prepared statement kept its literal's first value after it. PostgreSQL reads it again at the next run.

**Fix.** Each prepared statement is replaced by one that is unread. The steps before keep the old one, so a transaction that runs again stores the same.

**Test.** `written::discarded_plans`.

## Following `ANALYZE`: tried, and undone

A session's `ANALYZE` or `VACUUM` was made to do what `DISCARD PLANS` does, for its statements that use those tables. After a table's first `ANALYZE`, the next run then had PostgreSQL's value.
But two answers that had been PostgreSQL's no longer were:

| history | PostgreSQL | the attempt |
|---|---|---|
| A second `ANALYZE` of a table that has not changed | keeps the value | reads it anew |
| `ANALYZE` and a run in one transaction, and then a run in the first zone | reads it once more after the commit | keeps that of the transaction |

So its answer rests on whether its statistics have changed, which we do not keep, and which its automatic `ANALYZE` decides unseen. The attempt only moved the difference.
