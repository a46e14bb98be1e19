# A late mirror ended the database

**How it showed.** Page 0 was bad on one disk, and its mirror started some seconds late. The instance exited for want of the page. Each restart
made the mirror's resync a full one, which overwrote the good page.

**Cause.** A page counted as lost although one of its copies had not been seen.

**Fix.** While a copy is away, a page without a sound one is "unavailable" (57P03), and opening the trees waits for that. It also waits if page 0
is blank on the disks that are online, unless no log ever held a record. A page that merely reads as blank is never written back while a copy is away.

**Tests.** `a_page_is_not_reported_lost_while_its_good_copy_is_away`, which failed before, and
`recovery_waits_for_the_good_copy_of_a_page_and_then_loses_nothing`.

**Cost.** If the mirror is dead for good, such a page gives 57P03 instead of XX001 until the disk has been replaced.
