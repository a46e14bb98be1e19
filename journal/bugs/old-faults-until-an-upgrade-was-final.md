# The faults of 0.4.1 remained until an upgrade was final

**How it showed.** Three tests that were expected to fail. At level 4 a restore lacked commits after all clocks had been ahead, a slot was lost after a dropped write, and a slot passed over changes.
Plain files and transactions that moved to a hub were checked less. And 0.4.1 restored a backup of level 5 without understanding all of it.

**Cause.** The fixes need the formats of level 5, and 0.5.0 also served at levels 3 and 4. A backup did not name its level.

**Fix.** No level below 5 is served ([decision 810](../decisions/810-where-an-upgrade-with-a-stop-ends.md)). Backups and archives name their level ([811](../decisions/811-the-level-of-a-restore.md)).

**What is left.** A backup of level 5 keeps format 5, so that 0.5.0 can use it. So 0.4.1 still does not refuse that one.

**Tests.** `upgrades/disks.rs` and `upgrades/readers.rs`; `a_restore_has_the_level_of_its_moment`. The three scenes pass at level 5, in `unfinalized.rs`.
