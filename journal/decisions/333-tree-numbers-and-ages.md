# Tree numbers, ages, and room in manifests

**The problem.** Another cluster must be able to apply rows, but a tree's id is the address of its root, and pages, catalog rows and manifests all hold it. None of those can be rewritten.

| option | |
|---|---|
| A new counter in the registry, beside the id | Each commit would look it up, old trees have none, and catalog rows would still hold addresses, which an applier below SQL cannot translate. |
| **The id is the number, and only the way to the root becomes indirect** | Everything stored is already the same at every site. Pages only compare ids. |

So a registry row may name another root. **Only the format exists:** descents still take the root from the id, in some twenty places in `tree`, and a row with that field is refused.
A cluster that has taken numbers from another must also number its own trees above them.

**Ages.** A mark in the value will not do, since any bytes may already be stored. A flag in the cell would change pages and runs. Old rows have no age either way,
so a table that gets a retention is written anew, and being aged is a property of its tree.

**Manifests.** Rows may end with tagged fields. The old decoder ignored whatever followed a row. Ignoring that only part of a run counts would bring deleted rows back, so a field that is not honoured is now an error.
