# A disputed clock barred every moment

**Found by** the simulator, once it checked refusals again.

**How it showed.** No moment of a sound archive could be restored.

**Cause.** The clocks disagreed at its end, and the one that it went by was a day behind. All earlier moments then seemed yet to come.

**Fix.** Only a time that most clocks agreed on counts for that.

**Test.** `an_archive_gives_every_tree_and_any_moment_whatever_fails`.

**Cost.** None.
