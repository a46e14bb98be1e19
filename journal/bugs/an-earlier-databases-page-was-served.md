# An earlier database's page was served

**Found by** an independent test of the disks.

**How it showed.** A backup was restored onto used devices, one of which dropped its writes. A balance of 100 read as the old database's 50,100, and `check --repair` copied that over the sound mirror.

**Cause.** No page names its database. The highest version won, and the mark was only a floor, although no page of this database can be above it.

**Fix.** `StoredPage`, through which every page is read, disowns a copy above its mark, or beside the marked one at the same version. Marks are read again after such a copy, since a write may have come between.
If no copy bears the mark out, the page is an error until `--trust-damaged-marks`. A rebuild begins with a copy from which the redo leads to the mark. A move keeps a sound copy as it is, in place of taking the higher version.

Believing two equal copies above the mark was rejected: a resync makes them equal. A tag of the database in each page would let storage tell too, but helps no existing database.

**Cost.** Marks that two failure groups have dropped now give XX001 where the page was served. **Open:** if the sound mirror is away before anything has read the page, and is then compared in full, the page is lost, with an error.

**Tests.** `a_page_of_an_earlier_database_neither_is_served_nor_replaces_its_mirror` and the three after it (pages); `a_move_keeps_a_sound_copy_beside_a_higher_version` (storage).
