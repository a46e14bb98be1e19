# A backup destroyed other backups

**Found by** independent tests of backups in buckets, on 0.4.1. Three ways broke one rule: no file that a manifest lists may be removed or shortened.

| how it showed | cause | fix |
|---|---|---|
| Twelve seconds of 503 left no earlier backup restorable. | Any failed read was taken for rot. The piece was copied again, and removed when its reading back failed too. | An error of the store says nothing about a file (`Error::may_be_rot`). A piece is never removed for a failed read. |
| After 503s and Ctrl-C, backup 1 restored no row. | The new copy was cut by time, and its first part took the whole piece's name. | A piece is replaced by one write of its whole length, of blocks that have passed their checksums. A gap is filled only up to the next piece. |
| A backup whose machine had slept deleted two later ones, and exited with 0. | It believed its own monotonic clock that it still had the lock, and took the manifest's tag just before overwriting it. | The clock is gone. Each change first looks at the lock, and each write depends on a tag from before that look. |

A request may still land late. A late write fails its condition. A late removal was chosen under the lock, of a file that no backup needed; later backups draw new names
for their pages, and a run that the database has dropped does not come back. A directory on a network file system can lose its lock in the same way, so it gets the same look.
A rename has no condition, so there a machine that falls asleep between the look and the rename can still put back an older `manifest`. It removes nothing.

**The same kind, also mended.** A damaged latest manifest was overwritten, and its files were then freed: it is kept as `manifest-N`. A manifest with a bad sector failed every
command: it counts as damaged. The runs of a backup that had found no room stayed for ever: the next backup first removes those that the database no longer has.

**What that broke,** as an independent test of the fix found. The number of an unreadable latest manifest is a guess. Once it could be read again its own number won, and a later backup
took the same. Now the number in an earlier manifest's name counts (`a_manifest_that_was_unreadable_for_a_while_keeps_its_place_in_the_series`).

And a late removal of an earlier `draft` could spoil the condition of the live command's write, and end it, which `late_requests_of_an_earlier_command…` showed in one run of three. The write is now tried again, after another look at the lock.

**Cost.** In a bucket, two more small requests for each write, and one for each removal. An archive's volumes pay nothing.

**Tests.** `backup_outages::no_outage_of_reads_costs_an_earlier_backup_a_byte`, `backup_outages::the_runs_of_a_failed_backup_go_once_the_database_has_dropped_them`,
`a_backup_that_wakes_after_its_lock_was_taken_changes_nothing`, `nothing_is_changed_once_another_machine_has_taken_the_lock`.
`a_damaged_manifest_stops_no_later_backup_and_can_be_removed` had demanded that the damaged latest vanish.
