# The test of jobs and rivals sent its first load for ever

**How it showed.** Seed 8202218 of `intake::jobs_and_their_rivals_have_a_serial_order` at 21d0603c did not end within 360 s.

**Cause.** The test was wrong. All disks became full just as its first load committed, and the client was told 08007, outcome unknown. The load had committed. The test sent it again until it should succeed, and was rightly refused with 23505, 954 times.

**Fix.** The first load also ends with a duplicate, but only after an unknown outcome. Without one, a duplicate fails the test at once. The model expects every row of the load either way, and is compared with the table as before. No limit, pause or seed has changed, and the seed now passes.

**Cost.** None.

**Review.** An independent review found that the test was wrong, and is [as strict now](../checks/changed-tests-large.md#the-first-load-of-the-intake-test-and-an-overdue-report).
