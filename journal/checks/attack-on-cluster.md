# An attack on the rules that evict for an impasse, a slow link or a lost lane

An independent review looked for a healthy instance that these would evict. It found none.

**By reading.**

- *All members?* Each rule keeps one. The witness against a clogged member is quick to most disks, so it is not clogged itself. Members without blocks go only
  beside one with a lower handicap, and slow ones only beside one that is not. At an impasse of all, all resign and start again, which is what ends it.
- *In a loop?* A newcomer is judged by the same rules before it is let in, and short lives earn rests.
- *A full log* is no impasse, as that needs room for the longest record to be left. Nor are full or absent disks, since the writer's retries count as a write
  under way; nor recovery, a checkpoint or a drain, in which nothing keeps room in the log.
- *One way remains,* which no run showed. If the log is nearly full, and the commits that have its last room wait 2 s for copies of pages from a member whose
  heartbeats are sound, the waiting instance is taken to be stuck. That costs a seat and no data.

**With real processes.** Two clusters, each confined to three cores beside six spinning processes, on a machine at a load of 100 to 150, for about two minutes:
`full-log`, `full-disks`, `kill-during-recovery`, `kill-everything`, `pause-disk`, `pause-mirrors`, `pause-vote-majority`, `kill-all-disks`, `slow-disk` and
`rolling-restart`, the second cluster with the trades. Nobody was evicted as slow, stuck, silent or cut off, and nothing was lost. Bounds on time were not judged:
drains stalled payments for up to 1.2 s, and in `pause-mirrors` one request got its 57P03 after 14.5 s.

**In the simulator.** Three tests of busy meshes, mild links and hiccups passed 36 more seeds, and three of disks that are late or lost passed 60.

**Found on the way.** [A reset on a late link](../bugs/reset-on-a-late-link-holds-a-read-up.md) held reads up, and [a drain did not end](../bugs/a-drain-that-does-not-end.md).
Two waits that were only described now have tests as known issues.
