# What queries had spilled was never given back

**How it showed.** A role without grants sorted once on each instance. The disks went from 64% to 89% full and stayed
so, and uploads got 53100.

**Cause.** Spilled rows and before-images went into trees. The file of pages never shrinks, and its free pages serve no
run. It could also grow into the slack that writers need.

**Fix.** `Scratch` puts whatever fills an extent into a run that nothing lists. It leaves the slack alone, is deleted
with its last reader, and is swept after a death. Less than an extent still goes into a tree, where a file would waste
more than it saves.

**Test.** In `crates/sql/tests/simulation/large_work`: `the_disks_get_back_what_a_sort_has_spilled`.

**Cost.** Each spill makes and deletes a file. On crowded disks a query gets 53100 sooner.
