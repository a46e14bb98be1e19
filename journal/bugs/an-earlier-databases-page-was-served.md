# An earlier database's page was served

**Found by** an independent test of the disks.

**How it showed.** A backup was restored onto used devices, one of which dropped its writes. A balance of 100 read as the old database's 50,100, and `check --repair` copied that over the sound mirror.

**Cause.** No page names its database. The highest version won, and the mark was only a floor, although no page of this database can be above it.

**Fix.** `StoredPage`, through which every page is read, disowns a copy above its mark, or beside the marked one at the same version. Marks are read again after such a copy, since a write may have come between.
If no copy bears the mark out, the page is an error until `--trust-damaged-marks`. A rebuild begins with a copy from which the redo leads to the mark.

The pages of a database that is formatted or restored at level 5 also name it, so that storage takes another's for junk.

**A wrong turn.** The first fix had only the marks, and let a move keep any sound copy as it was. A second independent test showed that a replaced disk then passed its dropped writes on, and that a resync still spread the stranger.

**Cost.** Marks that two failure groups have dropped now give XX001 where the page was served. **Open:** between two databases of earlier releases, a move or a full resync still takes the higher version. The page is then lost, with an error.

**Tests.** `a_page_of_an_earlier_database_neither_is_served_nor_replaces_its_mirror` and the four after it (pages).
