# A rebalancing chases short-lived files

At c3950d1b, seed 10 of `runs::padding_never_fills_a_small_group` failed: "the change of disks takes over 75s with 15 moves".
The first guess was that seats of vote disks wait for logs. The replay shows otherwise.

A fourth disk was added, with 15 copies to make at 1 MiB a second. All data was on the new pairs after 16 s. From then on the moves only evened out the disks,
which flushes and compactions kept uneven. By 92 s, 58 moves had begun and 20 had switched. Of the rest, 36 ended because their file was deleted or cut under them.

5a9c8eff stops evening out at one and a half times the plan, but counted only moves that switch. So files that die sooner than they are copied could still be chased without end.
Now those moves count too. Data that may not stay where it is still always moves.

The seed passes since before this, but with another history, which proves nothing. `a_move_whose_file_is_deleted_counts_towards_the_goal` tests the count. No simulation forces the chase.
