# Why `check` once ran for six minutes

In the audit's round of disk changes, with work spread over caches of 16 MiB, each `check` took longer than the last
([journal 94](94-the-second-audit.md)).

**Wrong guesses,** from reading: that the walk of the trees chased a growing tail, or that the search for leaks was quadratic.
The trees took about a second in every check that was timed. It was the tables.

**The cause.** A log line for each batch of a scan showed one table of 9,000 rows taking 3.7 s of 5.8, and an index of 151,000 entries
0.3 s. The first has values too long for a leaf. On a snapshot, each was read by a scan of its own: a copy of a leaf, then one or two
questions to every member, and again for the next leaves. That is a few hundred values a second at best. The clients added more all the
while, so a slow check gave the next more to do. (That this compounds to six minutes is reasoned: only the first four checks were repeated.)

**The cure** has two parts.

- A batch's overflow values are fetched 128 at a time, each in one round (`snapshot/gather.rs`, 0660dd8). Rows behind an index's entries go
  the same way. 3,000 of either took longer than 5 s over links of 2 ms, and now take less (`simulation/reports.rs`).
- Each part of a tree began with a batch of one leaf and doubled it, as suits a scan that may stop early. A check reads everything, so its parts start at 256.

| seconds for each check in turn | 1 | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|
| db2e83c | 2.7 | 7.3 | 7.2 | 18.8 | not run |
| with the first part | 3.5 | 9.1 | 11.7 | 11.0 | 6.7 |
| with both | 1.2 | 1.4 | 1.3 | 3.5 | 5.6 |

These are single runs of unoptimised builds, on a 32-core machine whose load went from 40 to 80. So the first part alone shows nothing
here, and only the simulator's times are exact. A check now costs rounds of messages for each batch, not for each row. It has no time limit,
as it must read everything. A table that takes half a second is named in the log.

Still read one at a time: an overflow value that is reached through an index, and the lookups of a join.

```sh
conclave-audit faults add-disk,remove-vote-disk,replace-vote-disk,replace-dead-vote-disk,add-disk-killing-control \
    --placement spread --clients 16 --thinking 0ms     # the instances log "checked"
```
