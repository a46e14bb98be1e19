# A caller's search path redirected a hardened routine

It had the same cause as [routine-truncates-the-callers-table](routine-truncates-the-callers-table.md), where the fix, its tests and its cost are told.
