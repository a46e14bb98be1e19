# A `COPY` on filling disks got 40001

**Who found it.** An independent test of 0.6.0 at its limits.

**How it showed.** One session loaded files. Near the end of the disks each `COPY` got 40001, although `INSERT` could still store two more files.

**Cause.** A first attempt leaves the disks' slack to others, because it can run again and take it then. But a `COPY` drops its data as it goes, so the second attempt had nothing to load.

**The rule.** Only what can run again may count on it. Both places that did, the choice of an ingested run's purpose and the retry with less space, now ask `Tape::spends_a_copy`.

**Test.** `full_disks::a_copy_that_finds_no_room_says_so`, and the table of the retry policy.
