# A new sequence replaced a table

**How it showed.** `GENERATED … AS IDENTITY (SEQUENCE NAME x)` in `CREATE TABLE` or `ADD COLUMN` replaced whatever was
called `x`. Another table's sequence began again at 1, or a table was gone with its rows.

**Cause.** One of the paths that make a sequence did not claim its name, and the catalog replaced whatever had the key.

**Fix.** `create_sequence` claims the name. `write_change` refuses, for every statement, to put an object where one with
another oid is, or to let a relation and an index share a name. That also covers a table that names its sequence after
itself, or after one of its own keys.

**Test.** The first part of `cases/migrations.sql`, against PostgreSQL.

**Cost.** None.
