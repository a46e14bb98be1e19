# One sick instance had sound disks taken offline

It had the same cause as [hub-that-cannot-write-stops-everyone](hub-that-cannot-write-stops-everyone.md), where the fix, its tests and its cost are told.
