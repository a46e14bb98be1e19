# One rotten bit cost the stream's files their sound copy too

**Found by** an independent test of the disks, in three cases. A slot gave 0 of 12,000 rows after one bit had rotted, and then a takeover, a resync or a swap of the mirror.

**Cause.** Storage could not judge these files, so a resync copied the rot, and the scrub and `check` passed over them. Their owners took damage for the end, or for an empty list of readers,
even while a copy was away. A standby gave up its inbox in the same way, and never looked again. A frame also had to be whole on one copy. Nothing mended stranded redo.

**Mended** by [records that storage can judge, and a note of what was shown](../decisions/641-records-and-verdicts.md). The scrub and `check` read and mend all these files, the old formats of the spool too.

**Cost.** One small write to the vote disks for each segment, and an extent on each of them. A takeover waits for a mirror if it alone has the spool's end. Level 5.

**Tests.** `every_file` in the whole stack's simulation, which does not compile if a kind of file is added without it.
