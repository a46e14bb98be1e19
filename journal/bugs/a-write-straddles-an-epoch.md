# A write straddled an epoch, and a resync passed it over

A disk that was lost together with a member was compared only where its mirrors had been written since the last epoch in which it was online. But a write can reach the mirror *before* that epoch's fence,
wait for the disk, and end by skipping it. If its member then dies without a valid will, nobody lists it. The disk came online with the old block, and was read. No disk had to lie.
A second member's death is enough to outdate a will. An independent review found it before any release had it; the test failed on 8 seeds of 8.

| option (reasoned) | why not |
|---|---|
| Ask the mirrors from an earlier epoch on | A write can wait through any number. Only the last cold start is safe, which saves little. |
| The same, from that cold start | A move writes to the disk alone, so no mirror remembers it. |
| Each member tells all, once in each epoch, that its earlier writes have ended and are stamped | That seems sound, and is the way to make a site's return quick. It needs a new message, and was not built. |
| **Compare the disk in full, as before** | Chosen. A site that returns takes 100 minutes for each terabyte of its fullest disk. |

Test: `a_write_that_straddles_an_epoch_is_copied_although_its_member_has_left_no_will`.
