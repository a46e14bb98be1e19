# The vintage of a routine

**Problem.** Each built-in function that a release adds [may take the calls](../bugs/a-new-built-in-took-a-functions-calls.md) of one that a user wrote for want of it.

| option | why not |
|---|---|
| The user's function always wins. | It is not PostgreSQL's answer, and would change calls on 0.4 the other way. |
| Write the schema into bodies at the upgrade. | It misses `EXECUTE` and clients' statements. |
| Refuse every call that both fit. | Payments would stop in a rolling upgrade, where the right answer is known. |
| `finalize`, `upgrade` and `restore` each set a mark. | This was the first guess. But a backup does not name its release, and a routine has the same bytes in 0.3 and 0.4. |

**Chosen.** A routine has the level whose built-in functions come before it. At levels 3 and 4 that is the cluster's, so all instances of a roll agree. Instances store what they have seen once the level is 5.
A new routine is stored with its level, and `CREATE OR REPLACE` keeps the old one's. A test counts the built-in functions, so that none is added without its level.

Where no instance has seen the old level, either meaning may have made stored keys. That is so after a restore, or the upgrade from 0.2.0 or before. Such a call gets 42725 until the search path says which is meant.
Functions that are added after 0.4 have no such doubt, since a routine without a level is older than they.
