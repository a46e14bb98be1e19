# Two releases disagreed on an undone deferral

**Found by** an independent test of the work on replays. No release has it.

**How it showed.** With `defer_inserts`, half of the calls of a routine whose handler inserts a row got a needless 40001 in a mixed cluster.

**Cause.** An insert after an update that was rolled back is no longer deferred. So it had come into the sum that 0.6.0 compares, which leaves it out.

**Fix.** That sum goes by what 0.6.0 would defer, and the ordered sum by what is deferred. Keeping the transaction at its origin was proposed, but the origin cannot know what an old hub's routine will undo.

**Cost.** Below level 7, a replay on another instance than that of the answer may still work that insert out again, as in 0.6.0.

**Test** (execute, `replay::deferral`). `a_rollback_leaves_what_release_0_6_goes_by`. No test in the project runs this case between two releases.
