# An independent review of the SQL layer

## Each table's schema version

Every way to a catalog's contents was read for the topic that it notes. One bug: [a schema version was given twice](../bugs/a-schema-version-was-given-twice.md).

On real processes, an open writer outlived each of fifteen changes by another instance, and then used what had changed: a unique index, a foreign key, a trigger, a default, an overload,
a domain's check, `REVOKE` on a table and on a schema, a dropped role, a shadowing table, an enum's label, a restarted sequence, a comment, a dropped table and a hold. Each ran with and
without `READ COMMITTED`, and all thirty saw the change. Those runs are not in the test suite. `require_same_plans`, batches, patches and drafts were only read, beyond their own tests.

## Only read

- **Typed holds.** Nothing found in the commit of a draft, in newcomers or in gaps. The rest of `locks/hold.rs` was not read.
- **The split of `Work`.** `catalog_changes`, `step` and `fresh` are now reset by every new attempt, and the request's fields by every request. No harm was found in that.

## The database `postgres`

Some thirty statements tried to reach the ledger from it: by name, by oid, after `RESET ALL`, `DISCARD ALL`, `SET ROLE` and `ROLLBACK TO`, on a snapshot, by `EXECUTE`, and by changes of schema. None did.
By reading, it can learn the other's size, sessions and locks, as in PostgreSQL. Stored defaults and sizes were read. The size of an unknown oid is 0, where PostgreSQL gives NULL.

## Changed tests

| test | verdict |
|---|---|
| `rows_whose_writers_keep_meeting_on_a_leaf_are_parted` | Sound. It used to assert nothing below eight cores. The yield makes meetings likelier, so it says less about how few suffice. |
| The comparisons take the nearest release of PostgreSQL | Sound. With 15 installed nothing changes, and without any they still fail. |
| `right('abc', -2147483648)` left the comparison | As strict. A unit test demands the empty text. |
| Three startup packets name the database | As strict. No assertion changed. |
| The commits of schema versions and typed holds | They change only their own new tests, and add one to `check`. |

## "Differences" in docs/sql.md

Mended: [`REPEATABLE READ`](../decisions/282-repeatable-read.md); and equal keys in one `CREATE TABLE`, of which the second outlived a dropped primary key, so that `ON CONFLICT DO NOTHING` lost rows.
The rest was judged by reading.

| what stays | why |
|---|---|
| A stronger level than was asked for | The results are those of PostgreSQL with `SERIALIZABLE` as its default. **One case is silent:** a client that polls within one `READ ONLY` transaction never sees a change, unless its role has been given `READ COMMITTED`. |
| Text sorts by bytes | It is PostgreSQL's answer under C.UTF-8. **A database from another locale sorts otherwise,** and no statement shows which was meant. |
| Cursors, loops, literal times in PL/pgSQL, orphans, `CASCADE` on equal keys, signals, timeouts that no handler catches, who may change the schema, temporary tables, portals' names, obscure syntax | Each ends in an error. |
| A type and a table hide each other | The object that is found is of the wrong kind, which is an error. |
| `RETURN` converts, `PREPARE` checks late, `CONCURRENTLY` in a transaction, `OWNER TO` nobody, tables under held cursors | PostgreSQL refuses these, so no program of its does them. |
| The order of rows and of changes in `WITH`, how often a function is called, a select list at its set's end, when `'now'` is read | PostgreSQL's manual promises none of them. |
| `NOT MATERIALIZED`, kinds of index, `DESC`, `INCLUDE`, `UNLOGGED`, `ANALYZE` | Only speed differs. |
| The catalog, sizes, `EXPLAIN`, notices, an error's detail, descriptions of columns | They describe, and are no values of tables. |
| `FETCH` ignores the protocol's row limit | It gives all the rows that it names, and says that it is complete. |
| `postgres` shares advisory locks | It excludes more, never less. |
