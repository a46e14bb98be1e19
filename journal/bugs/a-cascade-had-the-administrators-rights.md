# A cascade had the administrator's rights

**How it showed.** An independent review gave a table to a role by `OWNER TO`, and had another role delete its parent. The table's `BEFORE` trigger ran as the administrator,
and wrote to a table that neither role could. PostgreSQL gives 42501.

**Cause.** [An earlier fix](triggers-went-on-from-replaced-rows.md) ran a cascade as its table's owner. But only views and routines remembered an owner.

**Fix.** A table's grants mark the role that it was given to, and a cascade runs as that. As in PostgreSQL, the role also gets the table's sequences, which its triggers need.

**Test.** `written::changed_meanwhile`, whose delete was accepted before.

**Cost.** Grants have one more bit, within the catalog's format 8. The role cannot be dropped until the table is given away, as in PostgreSQL.
Dumps were [mended later](a-dump-lost-its-owners.md).
