# A backup waited for an unreadable catalog

**Found by** a stricter test.

**How it showed.** It seemed to hang, and failed after two minutes with "its logs did not all stand still".

**Cause.** A catalog that can never be read passed for one that could not be read just then.

**Fix.** The instance refuses for good, and says why.

**Test.** `a_catalog_that_cannot_be_read_is_neither_ready_nor_a_good_backup`.

**Cost.** None.
