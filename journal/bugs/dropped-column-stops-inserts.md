# A dropped column stopped all inserts

**How it showed.** After `DROP COLUMN` of a column whose domain forbids nulls, every `INSERT` failed, and a sequence in the
domain's default was still drawn from. A dropped column's enum also hid a new one of the same name from checks.

**Cause.** A dropped column keeps its declaration, and an insert asked it for a default like any other.

**Fix.** A dropped column is given a plain null. That also mends the catalogs that already have such columns. In the types
that a check may name, a live column's comes before a dropped one's.

**Test.** "A dropped column has no more say" in `cases/migrations.sql`, against PostgreSQL.

**Cost.** None.
