# An instance that could not open was readmitted every second

It had the same cause as [crashing-instance-stops-everyone](crashing-instance-stops-everyone.md), where the fix, its tests and its cost are told.
