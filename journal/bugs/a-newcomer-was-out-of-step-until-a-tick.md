# A newcomer was out of step until a tick

**Found by** reading.

**How it showed.** Just after an instance had joined, the feed could swap unrelated commits.

**Cause.** Only a tick told the members of its steady time, or it of theirs.

**Fix.** The messages that all members exchange at a join have fresh readings.

**Test.** `a_newcomer_is_in_step_before_its_first_commit`.

**Cost.** None.
