# 1160. What loads between machines waited for

**The problem.** Loading 300 million transfers took twelve times its limit, on machines that were four fifths idle. One machine does not show it, since each cause is a matter of round trips.
It was traced with `top` on 8 instances and 12 hosts of disks, and then on 24 and 124. The machines are virtual, and some lost half of their time to their hosts, so each figure is one run and only large differences count.

| cause | how it showed | change | gain |
|---|---|---|---|
| Each new file of runs was zeroed and stamped in the control node's turn, and both wait for the slowest of all disks. | All 64 `COPY`s stood at the same row, give or take 2%. | Runs reserve their extents, as large growths already did. Only the record takes its turn. | 6.8 to 22 million rows a second, on the same machines |
| Before its commit, a load asked a leaf about each 128 KiB of its keys, unless that leaf had no entry at all from there on. | `catching up` for 70 to 150 s | It skips to the leaf's next entry. | not measured by itself |
| A `COPY` that began while another was committing counted its wait as a lost run. It then kept all other loads out for as long as its client sent rows. | 189 of 192 waited for one, and the load never recovered. | Such a wait does not count. | The terabyte could not be loaded before. |
| The bench gave each connection one slice of a pass, and waited for all. | Five instances idled while three starved ones finished. | A free connection takes the next slice, also of the next pass. | not measured by itself |
| A scan has one read of 128 KiB in flight for each layer. | read, not measured | After 64 reads of a layer it reads 512 KiB. A load looks up 2 MiB of its keys at a time, not 0.5. | not measured by itself |

**Wrong guesses.** The first was that the commits' turns were the cause, so the bench was given fewer and larger slices. They became the limit only after the rest was mended.
Taking the barrier out of the bench made things far worse at first: it is what had hidden the third cause, since all `COPY`s of a pass began while none was committing.

**What stands in the way.** The commits of loads into one table take turns, and a turn grows with the number that wait: 0.6 s on 8 instances, and 1 to 2 s on 24 with 150 waiting.
At each release all of them take a new snapshot on every member, and all but one find the table taken again. They should queue, and those with separate keys could commit together.
A load whose keys overlap another's that has just committed runs again, and keeps the others out while it looks its keys up.
