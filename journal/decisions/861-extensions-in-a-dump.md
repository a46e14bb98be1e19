# 861. A database has an extension if it has created it, or calls it

**Problem.** `digest`, `hmac` and `uuid_generate_v4` are built in. A dump had no `CREATE EXTENSION`, so PostgreSQL did not restore a table with a generated `digest()`.

| option | why, or why not |
|---|---|
| Record `CREATE EXTENSION` | It misses databases of earlier releases, and those that never said it. |
| Always list both extensions | Every dump would need them installed, and a user's own `digest` would collide. |
| Only derive them from stored definitions | It misses what only the application's queries call, and the schema. |
| **Record, and derive** | Chosen. Nothing has to be migrated. |

Listing was not enough: a dump runs with an empty search path, so stored calls are shown with the extension's schema. They are stored without one, as the release before needs them.
`pg_dump --clean` then writes `DROP EXTENSION`, so that had to work too. It only gives a notice for an extension that is not recorded, since a derived one is gone once its callers are.

Bodies of routines are searched as text, strings included, because of `EXECUTE`. That may list an extension too many, which costs a restore nothing.
