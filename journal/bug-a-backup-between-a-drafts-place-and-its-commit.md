# A backup had the payments that came after a summary, but not the summary

**How it showed.** Once, in `storm-in-backup` beside the back office at 463bb79 (P35). Nothing acknowledged was missing.

**Cause.** A draft that reads busy tables takes its place in history at a snapshot, and commits later. Readers of what it writes are kept out in between. A backup
takes the logs as they are at one instant, and was not. What it then restores is what a crash would have left: a serial history in itself, but no beginning of the one that went on.

**Fix.** While the logs stand still, the backup also reads whether a member has a hold against readers, or has announced new tables. If so it passes that instant over,
and tries again each second.

**Test.** `a_backup_waits_for_large_work_that_comes_before_its_commits`.

**What is left.** After a minute, half of its patience, it takes such an instant all the same. Drafts can last for hours, can overlap, and can wait for a client. Waiting for them
without a limit, or failing, would leave the operator with no backup where a consistent one was to be had. Making the draft run again would give 40001 for a backup's sake.

**Cost.** A backup can end up to a minute later, with one short pause of commits in each second. The answer to its survey has one more field (protocol 35).
