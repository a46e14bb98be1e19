# A resync kept the old block of a plain file

It had the same cause as [resync-forgets-a-payment](resync-forgets-a-payment.md), where the fix, its tests and its cost are told.
