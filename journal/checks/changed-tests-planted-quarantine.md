# The planted lack of a quarantine showed first in another way

Once the fixes had changed the seeds' courses, `a_missing_quarantine_is_caught` failed. Seed 25 caught the planted bug, and passed without it, but by
XX001 for a run whose extent had been reused, and the test demanded that the *first* seed to fail shows a write that went astray.

It now passes over seeds with other symptoms (`catch_bug_by`), each of which must still pass without the bug. It demands the same symptom within the
same 400 seeds. Adding XX001 to the symptoms would have been milder, since that shows nothing of stray writes.

An independent review found the old test wrong and the new one as strict, and had the symptom narrowed to "went astray: extent".
