# Flushes by range

A flush could be published only as the very next generation of its tree. Eight homes of one tree would have defeated each other nearly every time.

| option | why not |
|---|---|
| One home flushes the whole tree | It would take every leaf from its home, twice. |
| The homes take turns | A flush is paced at four times its home's growth, so more than four homes could not keep up, and a paused one would stop all. |
| A manifest for each range | Borders move every second, and every read would rest on them. |
| **One manifest, which knows the keys of its last 128 generations** | built |

A flush marks leaves with the least generation that it can get, and learns the real one as it publishes. It fails if any generation since it began has one of its keys,
or if the manifest cannot tell: after a patch, after 128 others, or below level 4, where the list is not written. So the old rule is the new one with an empty list.

**The trap was in the marks, not in the manifest.** A delete leaves a tombstone while `copied > trimmed`. That had meant "a flush may yet publish this row", since any
higher trim defeated the flush. Now a neighbour can trim with a higher number and defeat nobody. The row would then be deleted without a trace, and published afterwards. There are three ways to that:

1. the neighbour trims a leaf that both share;
2. a leaf that it has trimmed is merged with one that has only been copied;
3. it trims between another's reading the manifest and marking, so that the mark is already too low.

One rule closes all three: a leaf is *pending* until a trim covers all its keys, and whatever joins marks keeps it so by raising `copied`. Raising that was always safe, as a dead flush does it too.
The model has flushes of either key or both, and finds each of the three when the rule is left out there. `TrimForgetsNeighbour` plants the first.

**What it costs.** A leaf on a border may keep its rows, and need tombstones, until the next flush. Splits inherit that, which would have slowed a queue behind a patch or a retrieval for good.
So a draft's flush covers whole leaves, and a retrieval all of its home's range.
