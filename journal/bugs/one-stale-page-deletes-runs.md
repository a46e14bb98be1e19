# One stale page of manifests had whole runs deleted

It had the same cause as [one-stale-page-is-served](one-stale-page-is-served.md), where the fix, its tests and its cost are told.
