# An upgrade believed the copies of a lone copy

**How it showed.** By reading. In 20d960c a log can be down to one online copy. If that drops its last write, the others catch up from it, and the instance
is killed, all three copies agree on an end that is too early. The old release stops with an error there. `conclave upgrade` went on, and the commit was gone.

**Why kills were accepted.** The plan was to refuse all but a clean stop. But the disks do not show one: the last instance has nobody to record its leaving, and
[a clean stop can leave records in the log](a-clean-stop-was-not-upgraded.md). Nor would "the log is empty" be enough, since the first write after a cut can be the one that was dropped.

**Fix.** The upgrade now asks what the old release asks. That noted every write which may have had one copy, in all disks' superblocks, and today's servers keep those bytes.
The known issue named only a log's end. The same hole was open for a ring's directory, where a whole log would go, and for the storage metadata. All three are compared.
Reading the old sealing beside the new showed two more differences, both closed: a block that a resync had set aside was ignored, and so was a hedge log whose every copy had rotted at the log's end.

The old servers' receipts are not asked for. They were only in memory, so the old release too goes without them once its servers have stopped.

**Tests.** The fixture `lone-copy` was written by 20d960c while two failure groups were away, so its notes are real. It upgrades as it is. With the last write of a log, a directory
or the metadata taken from every copy, it is refused; with the planted bug `UpgradeIgnoresNotes`, which is the former behaviour, each of those upgrades.
