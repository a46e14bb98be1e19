# A lone disk dropped a page and its mark, and the old page was served

**How it showed.** In two known issues. One disk silently keeps the earlier contents of a page and of its sheet of the witness, while the other holders of that sheet are away.
After their resync every copy may agree on the old page. The same follows if the page is dropped and the sheet rots, since two equal copies of a page are believed without a mark.

**Cause.** Nothing but that disk's device knew of the write.

**Fix.** Its server knows too, as it does [for a log](a-copy-of-the-lone-copy-ended-the-wait.md). It keeps the *label* of each page that it writes, which is its number and version, and returns it with every read.
No page is served, exported or rebuilt below that version. The first read or scrub that finds the mark lower raises it, after which no memory is needed.
A resync or a move hands on the labels that no copy shows, so the disks can then restart one at a time, or be replaced.

**Rejected.**

- Labels for the sheets. An old sheet would put all its 339 pages in doubt, and after the resync its marks would count as lost and the old page be served all the same.
- To have the server refuse a block that is not the one it took. The old copy is still of use, since the logs may bring it up to date.
- To keep the redo until a second copy has the page: [the logs would stop the cluster](../decisions/what-can-still-be-lost.md).
- Versions in the catalog, which would outlast a restart. It has room for a bit for each sheet, not for a version for each page. Nor would it cover a write that was dropped before the other disks left.

**What is left.** The server restarts before the loss is found or handed on, or has since written to 8 GiB or more of other pages. It is a known issue.
A disk that loses its cache in a power cut is another matter: the stamps show that.

**Tests.** The two known issues now pass unchanged. `set_aside::a_dropped_write_…` failed with the raising of the mark, and the handing on, switched off.
The labels would hide a witness that fails, so the scenes of `damage`, `set_aside` and `one_bad_disk` that were written for it plant `NoLabels`.

**Cost.** Up to about 80 MiB in each disk server, and a few bytes with each page that is read. No further request or I/O, unless a block is damaged. The data protocol has two new requests and a flag.
