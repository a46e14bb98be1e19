# One writer puts a sound vote disk out

A writer reported a vote disk that lagged by 2 s, and the disk went offline on that word. If only this writer's link was cut, that came before the verdict that evicts it.
So one sick instance cost every pair and log on that disk a copy, against the guarantees.

The report now starts the trials of the data lanes, and counts only while this member's own trial gets answers. Otherwise the members' verdict decides, as it did before.
Test: `a_vote_disk_that_only_one_writer_cannot_reach_stays_online`.
