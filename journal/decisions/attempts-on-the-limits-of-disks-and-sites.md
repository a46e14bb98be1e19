# Attempts on the limits of disks and sites, which failed

Each limit was given the least change that would lift it, and a few tests of the simulator were run on that. None was kept.

| limit | what was built | what happened |
|---|---|---|
| A write that only one disk took is lost with that disk. | A write to a disk without a mirror ends only once the mirror is back. | One dead disk stopped the cluster. `a_resync_leaves_alone_the_neighbours_of_the_blocks_that_were_written` never ended, and `a_disk_that_goes_back_a_moment_while_its_mirror_is_dead_is_mended_from_the_logs` ran out of time. |
| Every instance rejoins if the last online disk of a pair restarts just as its mirror or an instance fails. | The disk is taken back without a cold start, and without receipts. | That second test lost a page in all 12 seeds: "has no sound copy". |
| The head of an old backlog is not cleared while a site is away. | A retrieval may write the rest of an old run anew. | The known issue's test passed. But the backlog's rows lost their copy at the absent site, which `an_old_backlog_keeps_its_second_copy_too` forbids. |
| | Its rows are brought into leaves, and the run is left as it is. | The test still failed. |
| A part of an old run frees no space while a site is away. | No run is spared, and merges need no whole pair. | The known issue's test still failed, and `old_rows_keep_their_copy_at_a_lost_site_and_new_ones_are_merged_above_them` failed in all 4 seeds. |

The last two need [a manifest that can clip a run](580-old-runs-are-spared.md), which was not tried. Earlier attempts are in [what can still be lost](what-can-still-be-lost.md) and [on full disks](attempts-on-full-disks.md).

## Histories that look alike

- **The restart beside a dying mirror.** A write to a whole pair changes no other block that the disk's next server can use: `a_write_to_a_whole_pair_leaves_no_trace_beside_its_block`. So no disk shows whether it has been lost.
  A writer that lives could [keep its last writes](421-receipts.md), which was not tried.
- **`sites open`.** A site that is cut off has the same bytes before and after a commit of the others: `a_site_that_is_cut_off_looks_the_same_with_and_without_a_later_commit`. Only stopping the others with it would keep that commit.
- **A promotion** is the same, since no commit waits for a standby cluster. Commits that do wait were not tried. The command demands `--accept-loss`.
