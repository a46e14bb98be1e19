# A `standby create` that was refused ruined the standby

**Who found it.** An independent test of the standby cluster, on 0.6.0.

**How it showed.** The command was run once more for a standby that was stopped. It was refused, but the primary had dropped that standby's place in the stream. The standby could never follow again.

**Cause.** The guard asked whether any disk showed a database, and silent disks show none. The primary was then told to forget the standby, before the restore found the database.

**The rule.** Silence is not blankness.

**Fix.** The guard is now the format's own (`require_unformatted`): every disk answers, and none holds a finished format.

**Test.** `switchovers::creating_a_stopped_standby_again_is_refused_before_the_primary_forgets_it`.
