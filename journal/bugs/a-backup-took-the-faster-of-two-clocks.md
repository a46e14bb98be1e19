# A backup took the faster of two clocks

**Found by** an independent test of the operator's tools.

**How it showed.** `restore` printed only a time that was an hour too late, so nobody sent the missing commits again.

**Cause.** Of two members the backup took the later time. The archive's was printed only if it was later still.

**Fix.** It takes the clock that the stream goes by, or else the earlier. The archive's time is always printed.

**Test.** `of_two_clocks_a_backup_goes_by_the_one_that_its_archive_goes_by`.

**Cost.** None.
