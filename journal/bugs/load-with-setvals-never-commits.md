# A load followed by many `setval`s never committed

It had the same cause as [lost-run-restarts-a-sequence](lost-run-restarts-a-sequence.md), where the fix, its tests and its cost are told.
