# An instance that kept crashing was always admitted at once

**How it showed.** One instance died every 2 s and was restarted. No checkpoint ended, the hub's log filled, and nobody was paid. One that could not open
joined and left every second, and each time the others read every log (`failing-instance-is-readmitted-for-ever`).

**Cause.** Every change of members cancels the checkpoint and the recovery under way, and only evictions for slowness were followed by a rest.

**Fix.** After three lives in a row that ended within 15 s by a crash or without a drain, or six that ended in other ways, a node stays out for 4 s. That
doubles up to 32 s (`knowledge/relapses.rs`). The count is read from the record's history, so all judges share it. A life of ordinary length, a drain and
a cold start clear it, and nobody rests while there is no member.

**Tests.** `sick::a_node_that_keeps_crashing_rests_for_longer_each_time`. The simulated clusters of the lower layers have no such rest, since their tests
kill one node at step after step.

**Cost.** An instance that has been mended may wait for 32 s. Checkpoints still begin again with every change of members, so different
instances that die in turn, each after a life of ordinary length, can put them off.
