# `status` said that all was well while every instance was frozen

**How it showed.** An independent review paused all three instances of a cluster. Five seconds later `status` still said "All is well: 3 of 3 instances serve" (P49).

**Cause.** A silent member counted as serving, since the others would soon evict it if it were not. Here there were no others.

**Fix.** If no instance answers, a silent member's state is `null`, and so is `serving`.

**Test.** `status::instances_that_are_all_silent_are_not_said_to_serve`, which failed without the fix.

**Cost.** A host that reaches the disks but no instance is told "Not known".
