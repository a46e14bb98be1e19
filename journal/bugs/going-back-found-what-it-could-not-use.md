# Going back found what it could not use

**Found by** an independent test of upgrades.

**How it showed.** Before the upgrade was final, a stored `DateStyle` shut everyone out of 0.3.0. Views, checks, defaults and an index failed there too.

**Cause.** What 0.3.0 lacks was found by a list of words.

**Fix.** Each stored text is also bound, and its calls, groupings and literals are judged. So are stored settings, and keys that are computed from a row.

**Test.** `levels::no_definition_that_the_old_release_could_not_load_is_stored_before_the_upgrade_is_final`.

**Cost.** At level 3, no index can be made that casts a float or a text to `numeric`. A routine's body is still not judged.
