# A literal time moved with the session's zone

**How it showed.** After `SET TimeZone`, a prepared `INSERT` of `'2020-01-01'` stored another moment than PostgreSQL's, and an open cursor gave another.

**Cause.** Plans are shared by sessions, so such a literal is read as the statement runs. PostgreSQL reads it when it parses.

**Fix.** A prepared statement remembers the zone in which it was read. In another, a copy with that zone stands in for it, until a change of schema has it planned again.
A cursor with such a literal gets 0A000 in another zone.

**Test.** `written::settings`. Its script differed before.

**Cost.** A statement that is sent to the hub has one more field, within protocol 35.

**Still open.** In a routine, and for `'now'`, PostgreSQL's answer rests on when that session last planned, which any change of a schema or a function may cause.
Our programs are shared by all sessions. Refusing every literal time in a routine would break far more than it mends. It is a known issue.
