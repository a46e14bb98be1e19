# Changed tests of 0.6.0: slow pairs

[An independent review](review-of-suspended-votes-and-splits.md) found them as strict as before.

| test | change | why |
|---|---|---|
| `a_page_that_leaves_while_its_write_straggles_is_caught` | It plants its bug in a new scenario, which asks for every page at the probe of a straggler. That scenario must also pass without the bug, and reach the waiting recall. | Writes are now [withdrawn](../decisions/1061-a-slow-pair-that-votes-or-barely-moves.md), so pages are pinned for moments, and twelve random histories no longer met one. Those still run without the bug, unchanged. |
| `no_commit_waits_for_a_pair_that_barely_moves`, `commits_pass_a_slow_pair_whose_disks_both_vote` | They were known issues. The second has one more seed. Their common scenario also waits for every vote slot to return. | The limits and loads are the same. |
