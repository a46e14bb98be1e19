# Immutable runs under a delta that is flushed in place

**Problem.** A cold transfer read three random leaves and wrote each twice: up to 8 I/Os and 38 KB. With 100 million
transfers of history and 256 MiB caches, bd4fd95 settled 4,900 (*even*) and 11,300 (*customers*) of 40,000 offered. Journal 68 had
already tuned what there was to tune.

**Design.** Any tree may have immutable sorted runs beneath it. The B-tree is then its *delta*: an entry there, a tombstone
included, hides the runs. The tree keeps its id, its locks and its redo, so SQL and the catalog know nothing of this.

## Flushing in place, with two numbers on each leaf

A tree's *manifest* lists its runs, in ordinary rows of a tree of their own. It has a *generation*, which each flush raises by one.
Each leaf has two generations: `copied` and `trimmed`. A split gives both halves the same, and a merge takes the greater of each.

1. **Mark and copy.** Having read generation g − 1, a flush sets `copied = max(copied, g)` on each leaf of a slice of the tree, and copies
   its entries under the same latch. From `copied > 0` on, a delete leaves a tombstone.
2. **Write** the copies as a run, durably, and wait for the redo of the marks, and so of the rows.
3. **Publish.** One transaction checks that the generation is still g − 1, lists the run above all others, and sets it to g. No answer
   changes, since each row of the run is still hidden by its own entry in the delta.
4. **Trim.** On each leaf with `copied ≤ g`, remove the entries that still equal the run's, and set `trimmed = g`. This is optional, and
   may stop anywhere. Only the member that published g does it.

**The rule that everything rests on.** *If a leaf lacks a key and has `trimmed ≤ g`, the key's value is what the runs of generation g
say, for any g that has been published.* Had a later run up to g held the key, the key was in the delta when that run was copied. It can only
have left by a trim after that copy, and trims of earlier flushes are refused from the mark on, so `trimmed` would be at least that run's generation.
With `trimmed = 0` the runs need not be asked at all.

So a read that went to the runs remembers their generation, and **the commit checks it under the latch**: an entry in the leaf is compared by value,
as ever; with no entry, `trimmed ≤ g` must hold. If it does not, the runs are read again and compared, so a flush aborts nobody. The same
lets an origin look a key up and send the hub what it *found*: the hub uses that only while `trimmed ≤ g`.

No flush needs to own a tree. Two at once both mark and copy, and only one publishes. Without `copied`, a late trim of flush g − 1 could remove a
value that had changed and changed back since flush g copied it, and g would then publish the value in between.

**Not chosen: freezing the delta and starting a new one.** Every switch is a sudden start (journal 86), frees and refills all its pages, and
changes the tree that every plan names. Trimmed leaves instead stay where they are and fill again, so steady traffic hardly splits a page.

Since 8383595 one slice is marked and written while the one before is published and trimmed. Its mark is then a generation ahead, which only refuses
more trims; and a flush stops at its first slice that loses to a rival.

The design is in 7941a38 and 2560d5a. The frozen delta was only reasoned about. Journals 148 and 149 have the figures, and `make scorecard FLAGS="--cases history-*"` repeats the main one.

## Compaction, and the lives of files

A compaction merges listed runs and swaps them for its outputs, in one transaction which checks that the inputs are still listed and that no other
run is in the way. It changes no generation, as it changes no answer. It drops a tombstone only if no run of a lower rank spans its key.

**Each run is a file.** A pooled file would need its own allocator, quarantine and protocol of releases. The storage manager has all three: it
reuses a deleted file's space only when every member has dropped its map, or has been fenced. A reader with an old manifest gets "deleted", reads the
manifest again, and goes on; it may do so because any later generation is as good. A file that is not listed is deleted once its maker is evicted or has let go
of it, which is settled before the manifest is read.

## Snapshots pin nothing

A snapshot reads leaves as they are now, then runs of a generation no older than those leaves need, and then asks every member for before-images.
Those hold the row's *logical* old value: a commit that overwrites a row in the runs has read it, or else reads it then. So flushes and compactions are invisible
to a snapshot, and a report of an hour holds no space.

## Dropped trees

A manifest is removed only after its tree has been destroyed, and is edited only while
the tree is registered, so its generations never begin again.
