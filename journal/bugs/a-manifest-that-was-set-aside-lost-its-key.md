# A manifest that was set aside lost its key

**Found by** an independent test of the operator's tools.

**How it showed.** After a passing EIO on `manifest`, a sound encrypted backup counted as damaged for good.

**Cause.** It was renamed unread, and a file's key depends on its name.

**Fix.** An earlier manifest is also tried under the latest one's name.

**Test.** `a_manifest_that_was_set_aside_can_still_be_read`.

**Cost.** None.
