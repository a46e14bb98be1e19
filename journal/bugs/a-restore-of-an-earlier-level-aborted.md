# A restore aborted on disks that held an unfinished one of a later level

**Who found it.** An independent test of the operator's tools of 0.6.0.

**How it showed.** A restore was interrupted, and a backup from before the upgrade was restored in its place. The command aborted at every try: "invariant 14: the level never falls".

**Cause.** Starting a format over sets the level of the new attempt, and the assertion knew nothing of that.

**Fix.** Only a formatted record's level never falls. A disk server that installs a record of a lower level offers that level in its handshakes again, so the release of that level can serve the restored cluster.

**Test.** `levels::an_unfinished_format_can_be_started_over_at_any_level`.
