# Every way to a tree, against every rule of a commit

An independent review found that the wrong answers came from ways round the ordinary commit. So we listed the ways in which
rows reach a tree, and asked of each where it obeys each rule. Bold marks what was missing, and is now mended.

| way | schema version | manifests | reads | constraints | rights |
|---|---|---|---|---|---|
| ordinary | `Work::read_catalog`, validated | heeded before a catalog is shared | `ReadSet::check` | `write_row`, `settle_references` | `Executor::enter` |
| forwarded, remote | the same on the hub, and `require_version` | the same; findings below the floor are ignored | the same | the same | the same, as the origin's role |
| batch | a read of the origin's, **settled first** | **heeded in `import`; the floor** | exported, and settled as reads | checked by the origin; keys and parents are assumptions | the origin's |
| draft | `Settled::attempt` compares its lookups | heeded by both its snapshot and its commit | footprint and watches, in rounds; **an excuse is one reader's** | as ordinary; parents by `rely_on_rows_of` | as ordinary; **its holds are overseen** |
| patch | as a draft, and it raises the version | listed by that commit, over flushed leaves | its keys are claims in each round | `check_row`, `require_free_keys`, `check_patched` | as ordinary |
| kept load | its recipe has the definition | as a patch or a bulk load | its recipe has the rows | keys and parents again in each run; **none with `RETURNING`** | `enter` again; sequences in its recipe |
| bulk load, rewrite | it switches the catalog | `list_first_runs`, before anybody knows the tree | the table is held, or in the footprint; **still, tree by tree** | `check_row`, the merge, `verify_references` | as ordinary |
| rebuild | the same | the same | late rows are followed, **in their statement's settings, each entry read** | `check_row`; a taken key makes it run again | an administrator's |
| retrieval | the gate reads it | the gate heeds | by generation | it changes no row | none needed |

Two shortcuts were removed: putting an index entry without a look, and following an expression that needs more of its session
than a watch keeps. Updates through generated columns were suspected, and are sound: the binder lists those as assigned.
