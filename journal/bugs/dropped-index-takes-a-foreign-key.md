# DROP INDEX took a foreign key along

**How it showed.** An index may have the name of a foreign key or a check. Dropping either dropped both, and orphans,
negative amounts or duplicates were then stored. `RENAME CONSTRAINT` renamed the index.

**Cause.** A table's parts were removed and renamed by name, from all its lists alike.

**Fix.** A statement looks its name up once, among the constraints or among the indexes, and the part is changed by its oid
from there on. `write_change` refuses a table with two constraints of one name, and invented names avoid those that are taken.

**Test.** The second part of `cases/migrations.sql`, against PostgreSQL.

**Cost.** None.
