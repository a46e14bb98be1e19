# Behind late heartbeats, a hiccup cost a disk its place

**How it showed.** In the simulator, while all heartbeats were late, a disk paused or took blocks late for 1.7 s. It went offline in 11 runs of 12, and in none beside prompt heartbeats.

**Cause.** [Silence on the data lane](a-disk-pauses-behind-late-heartbeats.md) was counted from the last answer. But probes are half a second apart, so 1.5 s could pass for 2.

**Fix.** It counts from when the probe was sent.

**Test.** `lanes::a_disk_stays_through_a_hiccup_behind_late_heartbeats`. The disk that stays silent is still out within its 3 s, in 20 seeds of 20.

**Cost.** That disk goes up to half a second later.

**What else the review tried.** Lateness of up to 4.9 s that grows, shrinks, comes in bursts or differs by link, in about 480 runs, half of them beside full machines or with blocks in the same queue.
Late heartbeats alone cost no seat and no disk. One instance went whose blocks to all disks had stood still for seconds while the others' had not, as is promised.
