# An earlier database's page was served

**Found by** an independent test of the disks.

**How it showed.** A backup was restored onto used devices, one of which dropped its writes. A balance of 100 read as the old database's 50,100, and `check --repair` copied that over the sound mirror.

**Cause.** No page names its database. The highest version won, and the mark was only a floor, although no page of this database can be above it.

**Fix.** `StoredPage`, through which every page is read, disowns a copy above its mark, or beside the marked one at the same version. Marks are read again after such a copy, since a write may have come between.
If no copy bears the mark out, the page is an error until `--trust-damaged-marks`. A rebuild begins with a copy from which the redo leads to the mark.

The pages of a database that is formatted or restored at level 5 also name it, so that storage takes another's for junk.

**A wrong turn.** The first fix had only the marks, and let a move keep any sound copy as it was. A second independent test showed that a replaced disk then passed its dropped writes on, and that a resync still spread the stranger.

**Cost.** Marks that two failure groups have dropped now give XX001 where the page was served.

**Two databases of earlier releases** have no names. Where sound copies differ, a move now asks for the mark, and so does a resync for a page that was not written without its disk (`so_does_a_move`, `a_short_resync_tells_two_databases_of_earlier_releases_apart`).

**Until [such a database is named](../decisions/801-naming-an-old-database.md)** a full resync still takes the higher version, and the page is then lost, with an error. The disks look the same after a write whose mark was dropped. To prefer the marked copy would there serve an old page in silence, although the online copy has lost nothing,
which the guarantees forbid: `a_strangers_page_looks_to_a_full_resync_like_a_write_whose_mark_was_dropped`.

**Tests.** `a_page_of_an_earlier_database_neither_is_served_nor_replaces_its_mirror` and the four after it (pages).
