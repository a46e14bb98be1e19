# One bad sector stopped a rebuild for ever

It had the same cause as [two-bad-sectors-lose-a-disk](two-bad-sectors-lose-a-disk.md), where the fix, its tests and its cost are told.
