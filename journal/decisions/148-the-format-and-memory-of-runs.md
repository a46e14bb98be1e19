# What a run is made of, and who gets the memory

**Problem.** A transfer must prove three keys absent without reading, and be stored in under 90 bytes. The parts had been modelled
beforehand, not built. The options below were weighed by those models and by arithmetic; only the chosen ones were built (fe00794).

| question | chosen | not chosen, and why |
|---|---|---|
| blocks | 4 KiB, each with a checksum of its run, place and bytes, so a scrub needs no knowledge of the format | larger blocks: a false positive costs a block, and bytes on the wire count |
| rows | shared prefixes, two bytes of overhead a row. Block indexes and prefix ends use the same list | LZ4 gained nothing in the model; packed columns need field boundaries, and would save two fifths |
| filters | homogeneous ribbon, eight planes of 1.125 bits a key. It needs no fingerprints, and building never fails | Bloom filters cannot be loaded in part; a standard ribbon must sometimes be built again |
| prefix ends | the last key of each group and the prefix's length. SQL says how keys group, and a wrong grouping costs only reads | grouping by "all but the last byte" needs no schema, but fails for `(account, timestamp)` |
| levels | ranks that count from the bottom, so a growing tree adds a level without renaming any | tiers: twice the reads in the model |
| files | one for each run (journal 150). Runs grow with their tree, so it has about 2,000 at most | a pooled file |

**A scan reads a layer only when it may have the very next key.** With prefix ends that edge is exact, so an account's last entries
cost only the layers that hold them (`a_next_entry_costs_no_read_and_the_last_ones_only_their_own_layer`).

## Memory

Each plane of each layer is worth the reads that it saves for each of its bytes: the tree's look-ups, halved for each plane before it, over the layer's
size. Every quarter of a second the most worthy are kept. The filters of a table like `entries`, whose look-ups the prefix ends settle, are then
loaded only into memory that nothing else wants. A member loads a new run's filters *before* it uses the run, and the flush waits for that before it trims.

The first version gave runs a fixed quarter of the cache, on top of the pages (9bfc82e). That broke the bound on memory, and was also the wrong way
round: the hub needs nearly all of its cache for pages, and six instances of eight hold next to no pages but do nearly all the look-ups. Since 8383595 runs get whatever
frames and standby copies leave unused, and an instance whose pages have been idle for 3 s gives up three quarters of its frames.

**A wrong guess.** I let a statement of many rows use the same *findings* as a forwarded payment. They are searched one by one, which was 40% of a `COPY`'s processor time
(`perf record` on one instance during `conclave bench --steps load --history 8000000`). Such statements now only warm the block cache (74d8814).
