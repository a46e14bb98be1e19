# A resync left no copy of a log that recovery would use

**How it showed.** One disk had garbage while its mirror was away, the disk of the third copy restarted, and an instance died. Both resyncs found the garbage, and set their own sound
blocks aside. The cluster ran on. At its next start, however much later, a log's directory, cut mark or end was "damaged on every copy", for good.
And a check could put a filler over the last copy of a block that an earlier life's log still needed, since it took one that was set aside for garbage.

**Cause.** Storage cannot know whether such a block is current. Its writer can, but was never asked until the next scrub.

**Fix.** When a resync that has set aside blocks of a ring is over, that ring is checked and mended at once, from what its writers remember. A check counts blocks that are set aside.
An old cut mark does no harm, so one that is set aside is used. An old directory may lack a whole log, so it is used only with `--give-up-damaged-log-ends`.

**If the writer died first,** the directory and the place after the end still needed that flag. That was [mended later](a-lone-log-drops-its-last-writes.md), by notes on all disks.

**Tests.** In redo, `set_aside::*`.

**Cost.** One more read of a ring after a resync that has met such damage.
