# A removed instance's commits were applied over later ones

**Found by** an independent test of the operator's tools. After `instances remove` during a backup, a restore to a time and a new standby had books that summed to 360 in place of 300.

**Cause.** A node without a ring has a cursor at the end of its last life, with no position. `Cursors::covers` looked only at the position, so none of that life counted as being in the backup.

**Mended:** a cursor at the end covers all of its life. That also mends the backups that exist. A cluster that was already made from one must be made again; `standby compare` shows it for a standby. It costs nothing.

**Test.** `the_end_of_a_removed_node_covers_all_of_its_last_life`.
