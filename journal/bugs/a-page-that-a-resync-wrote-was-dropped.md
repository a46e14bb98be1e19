# A disk dropped what a resync wrote, and the old page was served

**How it showed.** An independent review of [the labels](a-lone-disk-drops-a-page-and-its-mark.md) found it by reading, and the simulator confirmed it. A disk returns, and drops the page and the sheet that its resync writes.
Its mirror then leaves. The old page was served, with one bad disk and no restart of its server.

**Cause.** Only a page's own write left a label. A copy left none, and erased the one before.

**Fix.** A resync or a move gives the server the labels of the sound blocks that it has written there. They share their room with those of the logs, so that a large copy erases no label of a write.

**Test.** `set_aside::a_dropped_write_is_known_if_a_resync_has_made_it` (pages), which served the old page without that.

**Cost.** A request for each piece that is written. Only the last 8 GiB or more of what was copied to a disk are covered.
