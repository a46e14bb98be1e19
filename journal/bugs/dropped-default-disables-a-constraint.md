# A dropped default disabled a constraint elsewhere

**How it showed.** After a draft that added a column with a default and dropped the default again, the next domain,
trigger or deferred key stopped working as soon as that column got a default: wrong values were stored, or commits spun.

**Cause.** The column kept its dropped default's oid, which the draft's commit did not count as given. So the next object
got it too, and `SET DEFAULT` took it over. A duty whose owner lacked the part was deferred for ever.

**Fix.** A column without a default has no oid, also when an old catalog is read. A draft's commit carries over the last
oid that the draft gave. `write_change` refuses an oid that has another owner. A duty that finds such a clash in an
old catalog fails with XX001.

**Test.** `identities::the_oid_of_a_default_that_a_draft_dropped_is_not_given_again`.

**Cost.** None.
