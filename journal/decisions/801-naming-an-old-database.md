# 801. Naming an old database

**The problem.** Pages of a database of 0.4 or before name no database. On a used device that drops writes, a full resync takes another such database's page for the newer one, and the page is lost. That is one bad disk, and so within the promises.
[No rule of the resync can tell](../bugs/an-earlier-databases-page-was-served.md): the disks look the same after a write whose mark was dropped.

**Options.** None was measured.

- *Rewrite the pages offline.* It needs a stop, and a rolling upgrade has none.
- *Let the finalization wait for the rewriting.* A command that is interrupted still needs somebody to go on. So the control node does it, whichever way the cluster came to level 6.
- *Change the tag in one step.* A member that has not heard of it takes a named page for damage, and a resync that is under way overwrites one. So there are three steps, and each reaches every member first: read both tags, write the new one, drop the old one.
- *Keep each page's version.* A mark has the block's checksum, which covers the tag, and takes another only with a higher version. Leaving the name out of the checksum would be a second format for ever. So each page gets its next version, logged as an image, and recovery, standbys and backups need nothing new.
- *Store how far it has come.* The pages say so themselves. A new control node reads from the start, and writes only what is left.

**What puts off the last step.** A page that no copy gives may yet be read aright, and a copy without the name would then be refused. And a page whose mirror is away is left alone, since a write would leave it one current copy.
The first is `the_naming_ends_only_once_every_page_could_be_written`, with the planted `NamingPassesOverPages`.

**`disown_strangers` in storage stays.** This release serves nameless databases at level 5, and while they are being named. Without it a move or a short resync would lose their pages too. It can go with level 5.
