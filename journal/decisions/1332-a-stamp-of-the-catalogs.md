# 1332. A stamp of the catalogs

## The problem

[1330](1330-what-a-switch-proves.md) ran `pg_dump` behind the fence. That takes a round trip for each view and routine, and [could wait for ever](../bugs/import-stopped-writers-without-bound.md).

## Options

1. **Kill the dump after 4 s.** A distant source could then never switch.
2. **Compare only the fingerprint.** It is a list that someone must remember, and it waits for locks on views.
3. **Chosen: stamp the catalogs, dump, close the fence, and compare the stamp.** The stamp is the count and a sum of hashes of the `xmin` of each catalog's rows, read by one request.

1330 guessed wrongly that temporary tables rule this out. Their rows can be left out by their schema, as can the import's own.
The source lists its catalogs itself, and one that the code does not know counts whole. So a mistake costs an attempt, and hides no change.
`pg_class` is stamped by its contents, since `TRUNCATE` gives its rows new versions. Catalogs that the role may not read are left out: of those a dump shows only user mappings, whose servers Conclave refuses.

A changed stamp opens the fence, and the next attempt's dump names the object, if one differs.
A test then showed that DDL can still come between that look and the commit. So "Done" needs the stamp to hold yet, or else another dump, which runs after "Switched".

The limit behind the fence is for each request, and not for all together. Each foreign key and trigger is one request, so one limit for all could keep a large schema from ever switching.

The first two were not built.
