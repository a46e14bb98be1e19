# A burst of updates ended every open report

**How it showed.** A READ ONLY transaction got 40001 when sixteen clients updated wide rows of a table that it never
read.

**Cause.** Their before-images came faster than they were spilled, and the oldest snapshots were given up. The limit on
spills was a fixed 8 GiB, and the check of one table kept the before-images of all.

**Fix.** From half of the memory on, commits of over 16 KiB wait for the spill, for 4 s at most. Payments
never wait. A snapshot that must still be given up is answered with 72000. The limit follows the disks and the cache,
and the check covers only a table and its parents.

**Test.** In `crates/sql/tests/simulation/large_work`: `a_burst_of_updates_does_not_end_a_report`,
`a_report_that_must_be_given_up_is_told_why`.

**Cost.** Beside an open report, large commits go no faster than their before-images are spilled. There is one more
reply between members.
