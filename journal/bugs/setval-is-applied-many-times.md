# One `setval` was applied a thousand times

It had the same cause as [lost-run-restarts-a-sequence](lost-run-restarts-a-sequence.md), where the fix, its tests and its cost are told.
