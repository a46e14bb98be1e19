# A disk that was away while an instance died

**Problem.** Each member remembers where it has written, so that a returning disk is compared only there (journal 31). One that
dies takes that along, and the disk was compared in full: over an hour for 500 GB, with one copy fewer meanwhile.

| option (reasoned) | why not |
|---|---|
| Tell a peer before the first write to each extent | A round trip in front of the redo, and a paused peer stalls it. |
| Only the surviving mirror remembers | It cannot know of a write that reached the absent disk alone, nor how long before a stamp an unfinished one landed. |
| **A will, and the mirror's memory from then on** | Chosen. Nothing waits for either. |

When a member adopts a view in which a disk is behind, it sends the others all that the disk may lack of its writes so far. From
then on it writes only to disks that are fenced with that epoch or a later one. Every disk server remembers, in memory, the epoch
in which it last wrote each 128 KiB. A resync asks a mirror that has been online ever since, for each extent.

The disk is still compared in full if the member died before it had heard that the disk was gone, or if all members did.

**What failed.** Wills were at first void whenever the control node had skipped a view, as it does when an instance restarts at once.
Replacing that test by a count of incarnations then made a cold start look like "nobody has left", and three tests lost writes.

**Two fault tests changed.** One demanded the full comparison. The other put a block on the absent disk by hand, "as if" a dying
member had; it now has the member really write one copy and not the other.

Repeat: `cargo test -p conclave-storage a_disk_that_was_away`.
