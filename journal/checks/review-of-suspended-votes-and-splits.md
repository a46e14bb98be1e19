# An independent review of suspended votes, withdrawn writes, heirs, splits and loads

Nothing was lost, and nothing old was read. Two faults stopped all work, and both are mended.

| found | cause | test |
|---|---|---|
| With three votes and a slow pair, recovery waited for the operator once the third vote disk was lost with an instance. The program from before went on. | A suspension had only to leave a majority in two groups, and a log on two disks can be ended only by both. It could also take both votes of a site, or leave five votes in two groups. Now three groups and each site with data keep the logs, and a suspension ends if votes move so that they do not. | `a_slow_pair_with_two_of_three_votes_outlasts_the_third_and_the_writer`, and one of the record alone |
| Under load, a split without sites still kept the side that lacked a pair, in three runs of four. Nothing was paid until it healed. | The rule `silent_hub` comes first, and went by numbers alone. The [change's](../decisions/1062-busy-cold-and-split-members.md) test had no busy hub. | `a_pivotal_node_wins_a_split_if_only_it_reaches_all_the_data` |

Both were found on real processes, and their mends were tried only in the simulator. `warming up` now has a test too.

## What is weaker while two votes are suspended

A commit is on three disks, so it outlasts one more failure group, as promised. If two of the three fail together with the writer, recovery waits for one of them.
`status` says that no site can be lost, though one was in a trial. If a third vote disk fails, commits are as slow as the pair again. The manual now names the first two.

## What held

Real processes behind limited links took 800 payments a second. After each case every acknowledged payment was there, and `check` found all sound.

| beside | faults |
|---|---|
| two suspended votes | the hub's death, also at the moment of suspension, or with a disk that came back blank, or with two vote disks; cold starts with a vote disk missing, blank or old; the hub paused with a vote disk, then cut off; the loss of a site |
| one suspended vote | a vote's move, with the hub's death |
| a pair at 30 KB/s | kills and a pause of the hub; the death of everything. After the pause payments waited for 10 s. |
| no slow disk | five deaths of hubs, two of them followed by the heir's within a second |
| level 5, with 0.5.0 in four of nine processes | the same heirs; the loss of the hub and a vote disk beside a slow pair. Nothing is suspended. That recovery took over 30 s, as it does with 0.5.0 alone. |

## Loads between machines

Three changes had this as their second reading: runs are zeroed and stamped outside the control node's turn, a load's check skips what a leaf leaves to the runs,
and a load's first wait for a table is no lost run. No fault was found against storage's invariants 1, 2 and 4, or the four rules of ingested runs.

Four sessions ran large `COPY`s and `UPDATE`s over leaves with rows and tombstones in their range. Disks were killed, blanked, paused, replaced and removed, and the control node was killed.
Every count and sum was right, also with three of the disks away in turn. The checker noticed a row that was deleted behind its back.

## Changed tests

Those of [slow pairs](changed-tests-0.6.0-slow-pairs.md) are as strict as before. The straggler's bug must now be caught in one seed and not in one of twelve, by the same message, and its scenario must pass without it.
The two former known issues keep their limits. The tests of warm spares only gained assertions.
