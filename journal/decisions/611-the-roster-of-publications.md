# The roster of publications

**Problem.** A slot knows publications only from its tables' definitions, so it [could not tell](../bugs/a-renamed-publication-skipped-its-backlog.md) an empty one from one that did not exist.

| option | why not |
|---|---|
| Match by oid alone. | A migration that drops and creates the publication would lose its backlog. |
| Fail whenever a name has no table. | Many create a publication empty. |
| Follow the catalog's own rows in the stream. | A slot would not know their state where it begins. |

**Chosen.** One more relation, the *roster*, is in every publication. It is logged, and stored with the slot, by the code that does so for tables.

Below level 5, and in an older slot until a publication next changes, there is none. A name without tables then counts as missing only if the slot has met an older publication that is gone.

Rows of unpublished tables have no place among a transaction's records. So one that itself drops or creates the publication fails only if it wrote more keys of a wanted table than it logged.
Failing for any write would have stopped every slot at a migration that also notes its own number.
