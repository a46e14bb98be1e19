# The level of a restore

**Problem.** A restore always got the program's own level. So an old database would reach level 6 without the checks of a finalization. And an old program took any backup for its own.

| option | verdict |
|---|---|
| Every restore gets level 5. | Data of level 6 would be on disks that 0.5.0 opens. |
| The manifest has the level. | Needed, but not enough: an archive leads from a backup of level 5 into level 6. |
| The archiver also leaves a file when it sees level 6. | It may lag by hours, so that file names no moment. |
| The manifest and each segment have the level. | **Chosen.** It costs no byte in a segment, and one more hash of it. |

A restore takes the level of the last segment that may have a commit for it. At level 5 both are written as 0.5.0 writes them, so going back keeps them usable.
A later level needs no new format: a program refuses any level above its own.
