# The roster of publications

**Problem.** A slot knows publications only from its tables' definitions, so it [could not tell](../bugs/a-renamed-publication-skipped-its-backlog.md) an empty one from one that did not exist.

| option | why not |
|---|---|
| Match by oid alone. | A migration that drops and creates the publication would lose its backlog. |
| Fail whenever a name has no table. | Many create a publication empty. |
| Follow the catalog's own rows in the stream. | A slot would not know their state where it begins. |

**Chosen.** One more relation, the *roster*, is in every publication. It is logged, and stored with the slot, by the code that does so for tables.

Below level 5, and in an older slot until a publication next changes, there is none. A name is then missing once the stream has shown its row of the catalog go,
or if it has no table while rows come for a publication that has since been dropped. Going by any dropped publication, the first try, stopped sound slots.

Rows of unpublished tables have no records. The decoder first tried to infer them, by counting keys against records, and an independent test showed four ways past that.
Now a transaction that changes a publication logs a mark where it changes such a table, and every `TRUNCATE` does.

Any other commit is judged by the trees that it writes. While the publication is missing, a sequence or a new index therefore stops the slot too, which PostgreSQL's would not.
