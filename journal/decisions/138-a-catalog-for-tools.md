# 138. A catalog for tools

**Problem.** psql's commands were recognised by their text, and nothing else could read the schema. There was no way
in from PostgreSQL or out to it, and no framework could migrate or reflect.

**Decision.** Build what the tools ask for, and never look at who is asking.

- *System tables are made, not stored.* `system/relations.txt` declares them. One walk of the catalog fills whichever is
  read, and its rows are kept with that catalog until the next change of schema. They are joined by the ordinary planner.
- *Every object and part has an oid for ever.* Oids are multiples of four, so that a table's row type and its array, or an
  index's constraint, need no numbers of their own.
- *Definitions stay text.* Names in them are qualified when they are defined, and spelt again for the reader's search
  path. That avoids a deparser for every kind of expression. The price: they are not in PostgreSQL's normal form.
- *A schema is part of a name.* Objects in `public` keep their bare names as keys, so a session with the usual
  `search_path` resolves nothing, and a payment does no more work than before.
- *Triggers and deferred checks run inside the transaction's attempt,* so a retry or a forwarded transaction repeats them.
- *An advisory lock is a row* that names its holder's instance, and counts only while that is a member. Waiters poll.

**Evidence.** `cases/values.sql` and `cases/objects.sql` are compared with PostgreSQL. A dump of `drivers/bank.sql` that goes
into Conclave and back again restores to the same dump. SQLAlchemy, Alembic, asyncpg, Django and JDBC's metadata run unmodified.

**Left.** The system tables have no indexes, so reading one costs time in proportion to the schema. Temporary tables,
domains and arrays of several dimensions are refused.
