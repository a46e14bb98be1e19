# Converting old backups, and calling none good that cannot be served

**Problem.** A backup of 4faee0d verified and restored, the cluster said that all was well, and every statement got XX001. One of bd4fd95 was refused.

**Checking the catalog.** A format number in the manifest would not help: old manifests lack it, and a number does not show that the objects decode. So the commands
rebuild pages until the root tree's leaves cover all keys, and load the catalog from those rows. An instance loads its own at the start. One that cannot is not
ready, but does not exit, since only a member can repair a page or take back a disk.

| way to convert | verdict |
|---|---|
| Instances read the old catalogs | Old formats would spread through the SQL crates for ever. |
| Open a database in the restore, and insert the rows | The formatter is node 0, which has no ledger of pages and no log. Every tree would get a new name. |
| Write a converted backup first | It needs scratch space of the database's size. |
| Convert each page as it is read | Chosen. |

Nodes of bd4fd95 have a header that is 8 bytes shorter, so a full one no longer fits. A B-link tree needs no parent for a split, so such a node gets a sibling at the end
of the file, and memory stays constant. The price is reading the backup three times, and twice more if the root tree grows. A million accounts, 92 MiB, took 5.3 s
in a debug build; as much of 4faee0d took 1.3 s.

**A wrong guess.** Catalog 6 has the bytes of catalog 8, and I took it to be enough to resolve each stored text anew. Comparing all relations of the compatibility
cases before and after, one view had gone from 1.00 to 77. `round(1, 2)` had meant the built-in function, and by PostgreSQL's rules means the user's
`round(float8, int)`. Each such call is now decided by the old rule.

A text that this release would refuse gives a warning and not a failure. One bad view should not keep a ledger from being restored.
