# Each instance went by its own clock

**Found by** independent tests of the fixes of clocks.

**How it showed.** `clock_timestamp()` ran back under a lock if clocks were over 1 s apart. Within 1 s, a right instance showed the fast one's time, and a restore to that had later commits. A backup of two members took the slower clock. After a short suspend, the feed swapped unrelated commits.

**Cause.** SQL, backups and the stream each had their own guess at the right time.

**Fix.** [One time of day](../decisions/730-one-time-of-day.md) for all three.

**Test.** `wrong_clocks.rs`, `unrelated_commits_keep_their_order_just_after_a_suspend`.

**Cost.** See the decision.
