# The row is the page's redo

**The problem.** A change stream needs rows. Redo named slots and spliced bytes, and a trim looked like a delete. The redo in users' backups must still replay.

**Chosen.** A leaf's step holds the operation, tree, slot, whole key and whole value. New things only take encodings that format 1 left unused: step tags from 0x40,
and a tag inside what was a note, which backups never held. So there is one decoder, and no conversion.

**Two operations, not one.** Above runs, an update inserts a slot, a delete inserts a tombstone, and an insert may replace one. The tag has both what happened to the row and to the slot.
A leaf cannot tell the first, so the committer answers from its validated reads. A blind write above runs, as of an index entry, is a *put*: reading the runs to find out would cost what runs are meant to save.

**Splits.** The plan was to log rows inside a split twice, in the image and in an entry of their own, since they are 0.4% of a payment's rows. But nearly all rows of a batch, and all pieces
of a long value, arrive by splits. Their records would have doubled, and the largest transaction halved. So the image leaves the changed rows out, and they follow as ordinary steps.

**Fresh trees.** The plan was to write a small fresh tree out as a run before it is kept. That takes an extent for each small index. Its rows are in the log anyway, and now at no second cost, so they
are rows like any other. The price: a reader must hold a tree's rows until a commit keeps it, or the registry drops it.

**Cost.** Callgrind, optimised build, 4,000 transactions of six reads and five writes on the transaction layer alone, with no SQL, forwarding or runs. A whole payment was 138,000 instructions.

| | instructions | allocations | bytes of log, before packing |
|---|---|---|---|
| 20d960c | 48,280 | 10.1 | 257 |
| committer and rows, at first (another pacing; 3,020 more than 20d960c under it) | | 10.0 | |
| tree numbers without the general encoder; the note copied at once | 50,950 | 10.0 | 323 |
| a search reads only a cell's key | 49,820 | 10.0 | 323 |

The guess beforehand was 1,500 more, and the first result was twice that: each row is encoded, decoded again to be applied, and copied into its cell in two parts.

An update of a wide row now logs all of it. So a transaction of many such updates reaches the limit of one record, 64 MiB, as soon as the same inserts would.
