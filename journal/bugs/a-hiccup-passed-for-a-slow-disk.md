# A hiccup passed for a slow disk

**Found by** `lanes::a_disk_stays_through_a_hiccup_behind_late_heartbeats`, once slow disks were [given up earlier](../decisions/682-room-in-the-log-for-a-silence.md). A disk went offline 2 ms after a pause of 1.85 s had ended.

**Cause.** Six glances, a quarter of a second apart, made a disk a laggard, and one such pause holds six. Its silence excused it only until it answered again.

**Fix.** It takes eight of ten. A pause of that length puts a disk offline anyway.

**Cost.** A slow disk goes half a second later.
