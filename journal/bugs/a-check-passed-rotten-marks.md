# A check passed rotten marks

**Found by** an independent test of the operator's tools.

**How it showed.** One vote disk's marks were overwritten, and `check` said "All is sound". Another disk was then swapped, and no instance started.

**Cause.** A flawed sheet was mended by a repair, and never reported. Its copies also differ during a write, and after a writer's death.

**Fix.** A copy is reported if it is damaged, or lacks the mark of a write that its page had before the sheet was read. No page is written until every vote disk has its mark, so neither of those cases counts.

**Cost.** One more read of a sheet whose copies differ.

**Test.** `a_check_reports_marks_that_have_rotted_or_were_dropped_on_one_disk`.
