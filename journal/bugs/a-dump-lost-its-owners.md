# A dump lost its owners

**How it showed.** The catalog showed the administrator as the owner of every table, sequence and schema. After a restore, the triggers of a cascade had the administrator's rights.
Its relatives showed against PostgreSQL:

- An owner was always shown with all privileges, so a restore gave back what had been revoked from it.
- A table's last owner kept all its privileges, and `OWNER TO` a name that nobody has gave a role's table to the administrator.
- A serial column that was added to a role's table had a sequence that the role could not use.
- A cascade deleted from a table whose owner had given up `DELETE`.

**Cause.** There were three notions of an owner: of views and routines, of tables, and none for the rest.

**Fix.** There is one (`Grants::owner`), for all that can be granted. As in PostgreSQL, the next owner gets just what the last had, a column's sequence always belongs to its table's owner,
and a cascade needs the owner's privilege. The catalog shows all that.

**Test.** `clients::a_dump_keeps_owners_and_their_privileges` restores a dump here and in PostgreSQL. `written::owners` and `rights::the_catalog_shows_the_owner_of_a_table`. All failed before.

**Cost.** A role that owns a sequence or a schema, or a superuser that owns a table, cannot be dropped until that is given away. As in PostgreSQL, `pg_dump --no-owner` now leaves out the owner's privileges too.
The format is the same. Schemas, and sequences of no column, that were given away before have only the grants, which dumps keep; repeat their `OWNER TO` before moving to PostgreSQL.
Types, domains and the schema `public` stay the administrator's, since no right rests on their owner.

**Review.** Random grants and changes of owner gave PostgreSQL's privileges, also after a restore on either side, and a catalog from before the fix gave the same rights after it.
If such a catalog had a role's table with a serial column, PostgreSQL refused the dump's `OWNED BY`. The catalog now shows that sequence as the role's, with just the privileges that the role has
(`Grants::under`, and its unit test). The dump of a database that the earlier program had made was restored by hand in PostgreSQL: it failed before, and works now.
