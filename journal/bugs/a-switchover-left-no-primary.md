# A switchover left no primary

**Found by** an independent test of the operator's tools.

**How it showed.** With a standby that was 88% full, the command demoted the primary and then stood still.

**Cause.** The standby needs a file for its own stream before it is promoted, and a spool must leave the last space to payments.

**Fix.** The command first has it make and delete such a file, and is refused if it cannot. After the demotion, the spool's first file may take that last space.

**Test.** `a_switchover_to_a_standby_without_room_for_its_stream_changes_nothing`.

**Cost.** None.
