# `TRUNCATE` gave its space back after up to 20 s

**How it showed.** The audit measured 13 to 21 s in its round `limits`, against the ten that are promised (P27).

**Cause.** Two timers in a row. A dropped tree is destroyed by the instance that made it, which looked every 10 s unless it had dropped the tree itself.
Its runs are then deleted by the instances that wrote them, which looked every 10 s too.

**Fix.** Whoever drops a tree, or destroys one that may have runs, tells all members, at most once a second. They then look at once. The message
is only a hint: the rules of who may free what are unchanged, and the timers remain for hints that a failure has lost.

**Test.** `large_work::space::a_truncated_table_gives_its_runs_back_at_once`, in which the timers are set to an hour.

**Cost.** While tables keep being dropped, every member looks through its trees and runs once a second. The notices between members have a second kind.

**A relative.** On full disks only those trees were searched for tombstones that the hub had counted, and no count outlives a cold start. So rows that
had been deleted before one kept their space until the next delete in their table. A hub now searches every tree that has runs once, when it finds
the disks full (`full_disks::deletes_from_before_a_cold_start_give_their_space_back`).
