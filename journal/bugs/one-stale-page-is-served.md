# One stale page was served, and deleted runs

**How it showed.** One disk lost one write of a page. The old page was served, and 500 - 400 + 1 committed as 501. If the page listed a
table's runs, the sweep deleted those that it lacked (`one-stale-page-deletes-runs`).

**Cause.** A miss, and a backup, took any copy whose checksum held.

**Fix.** Both read every online copy, and the highest version wins. A miss also mends the others. That makes it harmless, too, if a disk's contents are
swapped for a copy that lacks the last 0.1 s.

**Left open, and mended since.** [A write that the *only* online copy has lost](a-lost-write-of-the-only-copy.md).

**Tests.** `a_write_that_one_disk_lost_is_neither_served_nor_exported`, which failed before, and `lost_writes_lose_nothing`.

**Cost.** Two reads for each miss, side by side. A miss waits for the slower disk, and for a dead one until that is taken offline. It was not measured.
