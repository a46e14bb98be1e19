# A ring was discarded before it was collected

**Found by** reading, after the simulator had broken a standby by discarding a ring without asking the stream. It now asks, as the command does.

**How it showed.** Removing an instance could break every slot, archive and standby, as `redo_lost`.

**Cause.** The stream was asked to catch up while the instance was still a member, which it no longer was when its ring was discarded. And if catching up failed, the ring went all the same.

**Fix.** It catches up only once the instance has left, and a failure ends the command.

**Test.** `no_ring_is_discarded_before_the_stream_has_its_logs`.

**Cost.** No instance's log is freed while the stream is held up; run the command again.
