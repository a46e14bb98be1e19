# A disk leaves during a compaction

Whole pairs were demanded when a merge's extents were allocated. If a disk left after that, the merge wrote one copy, was published, and its inputs were deleted.
Old rows then had one copy, and that disk's return would not have made up for the loss of its mirror.

Merges and excisions now look again once their runs are written, and are tried again if one lacks a disk. That also throws away a run that was whole before the disk left, which costs time only.
Test: `a_merge_gives_no_runs_that_have_lost_a_disk_while_they_were_written`.
