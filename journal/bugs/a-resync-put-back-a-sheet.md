# A resync put back a sheet, which was then believed

**How it showed.** An independent review of [the list of missed writes](rot-in-a-page-and-its-witness.md) found it by reading, and the simulator confirmed it.
A resync's copy of a block that vouches lands after a newer write of it, and the disk leaves again before the copy is redone. The newer block then rots on the mirror. The old one stayed in use.

**Cause.** The newer write had skipped no disk, so it was not listed.

**Fix.** A resync lists such a block before it overwrites it, and reads the list anew for each copy.

**Test.** `absences::a_block_that_a_resync_has_put_back_is_not_believed` (storage), which fails without that.

**Cost.** A record of the catalog for each such copy. If the block rots on every other disk before the resync ends, it is set aside even where no write raced.

**The rest of that review.** Two paths had no test, and work: a list that overflows, and `--give-up-missing-disks` in the wait for a sheet, which names its disk.
That wait needs one disk that has rotted and another that is away, so no single disk causes it.
A mirror that goes back by less than a stamp is believed for its sheets. If the page and its sheet have also rotted on the other disk, only [its server's labels](a-lone-disk-drops-a-page-and-its-mark.md) make that an error.
Only read, with nothing found: a writer that dies before its write is listed, moves, growth, restores and full disks.
